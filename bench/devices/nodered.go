package main

import (
	"cmp"
	"context"
	_ "embed"
	"fmt"

	"github.com/eclipse/paho.mqtt.golang/packets"
)

// nodeRedFlow does what Bodyline's program does. It keeps its totals in memory, which is Node-RED's default.
//
//go:embed nodered.json
var nodeRedFlow string

// startNodeRed runs one Mosquitto, and one Node-RED without its editor.
func startNodeRed(ctx context.Context, s setup) (system, error) {
	f := newMosquitto(s, "mosquitto")
	if _, err := f.start(ctx); err != nil {
		return f, err
	}
	settings := f.write("settings.js", "module.exports = {httpAdminRoot: false, httpNodeRoot: false, telemetry: {enabled: false}}\n")
	f.add([]string{"BROKER_PORT=" + portOf(f.addrs[0])}, cmp.Or(s.program, "node-red"), "--userDir", s.dir, "--settings", settings, f.write("flows.json", "%s", nodeRedFlow))
	if f.folds = true; f.err != nil {
		return f, f.err
	}
	if err := f.processes[1].start(); err != nil {
		return f, err
	}
	if err := awaitFlow(f.addrs[0]); err != nil {
		return f, fmt.Errorf("waiting for Node-RED: %w", err)
	}
	return f, nil
}

// awaitFlow waits for the retained message that the flow publishes after it has subscribed.
func awaitFlow(addr string) error {
	c, err := dialMQTT(addr, hello("probe", true), peerPatience)
	if err != nil {
		return err
	}
	defer c.Close()
	ready := false
	if err = c.subscribe("ready", func(*packets.PublishPacket) { ready = true }); err == nil && !ready {
		_, err = await[*packets.PublishPacket](c, nil)
	}
	return err
}

package device_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline/component"
)

// slowBroker is a site whose broker tells its uptime every ten minutes, and drops each connection after seven.
type slowBroker struct {
	*rig
	started time.Time
}

func (b slowBroker) Dial(context.Context, string) (net.Conn, error) {
	near, far := net.Pipe()
	go b.serve(far)
	return near, nil
}

func (b slowBroker) serve(conn net.Conn) {
	var mu sync.Mutex
	send := func(p packets.Packet) {
		mu.Lock()
		defer mu.Unlock()
		_, _ = p.WriteTo(conn) // the next read fails too
	}
	publish := func(topic, payload string, retain bool) {
		send(&packets.Publish{Topic: topic, Payload: []byte(payload), Retain: retain, Properties: &packets.Properties{}})
	}
	for {
		read, err := packets.ReadPacket(conn)
		if err != nil {
			return
		}
		switch p := read.Content.(type) {
		case *packets.Connect:
			send(&packets.Connack{Properties: &packets.Properties{}})
		case *packets.Pingreq:
			send(&packets.Pingresp{})
		case *packets.Unsubscribe:
			send(&packets.Unsuback{PacketID: p.PacketID, Reasons: []byte{0}, Properties: &packets.Properties{}})
		case *packets.Subscribe:
			send(&packets.Suback{PacketID: p.PacketID, Reasons: []byte{p.Subscriptions[0].QoS}, Properties: &packets.Properties{}})
			switch topic := p.Subscriptions[0].Topic; topic {
			case "$SYS/broker/version":
				publish(topic, "mosquitto version 2", true)
			case "$SYS/broker/uptime":
				publish(topic, "0 seconds", true)
				defer time.AfterFunc(7*time.Minute, func() { _ = conn.Close() }).Stop()
				due := 10*time.Minute - time.Since(b.started)
				defer time.AfterFunc(due, func() {
					publish(topic, fmt.Sprintf("%.0f seconds", time.Since(b.started).Seconds()), false)
				}).Stop()
			}
		}
	}
}

func TestALiveUptimeIsAwaitedHoweverLongItTakes(t *testing.T) {
	t.Parallel()
	r := newRig(t, intInput, "mqtt://hub.example", `"a"`)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 11*time.Minute)
		defer cancel()
		readings := make(chan component.Value, 100)
		err := r.Source.Run(ctx, slowBroker{r, time.Now()}, func(v component.Value, settled func(bool)) {
			if readings <- v; settled != nil {
				settled(true)
			}
		})
		for len(readings) > 0 {
			if strings.Contains(string(r.Inbox.AppendJSON(nil, <-readings)), "600 seconds") {
				return
			}
		}
		t.Fatalf("no live uptime came; the run ended with %v", err)
	})
}

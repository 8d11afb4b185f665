package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"
)

// journal/bugs/broker-input-stays-deaf.md
func TestClientsCannotUseUpTheProgramsSubscriptions(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	for full, levels := false, 190; !full; {
		c, request := connectWire(t, h.addr, &packets.Connect{}), &packets.Subscribe{PacketID: 1}
		for n := range 300 {
			request.Subscriptions = append(request.Subscriptions, packets.SubOptions{Topic: fmt.Sprint(strings.Repeat("/", levels), n)})
		}
		if c.send(request); slices.Contains(nextPacket[*packets.Suback](c).Reasons, packets.SubackQuotaexceeded) {
			full, levels = levels == 0, 0
		}
	}
	succeed(t, "deploy", "--dir", h.dir, write(t, "door.hcl", `mqtt_in "door" { topic = "house/front/door" }
		output "seen" { from = door }`))
	connectWire(t, h.addr, &packets.Connect{}).publish("house/front/door", "open", false)
	expect(t, 0, "open", "", "recv", "seen", "--count", "1", "--dir", h.dir)
}

// journal/bugs/broker-queues-stop-inputs.md
func TestQueuesThatFillTheBodyStopNoOtherInput(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	succeed(t, "deploy", "--dir", h.dir, write(t, "smoke.hcl", `input "smoke" { type = int }
		output "siren" { from = smoke }`))
	expect(t, 0, "1 saved", "1\n", "send", "smoke", "--dir", h.dir)
	for n := range 20 {
		c := connectWire(t, h.addr, lasting(fmt.Sprint(n)))
		c.subscribe("meter", 1)
		c.send(&packets.Disconnect{})
		c.expectClosed()
	}
	meter := connectWire(t, h.addr, &packets.Connect{})
	for range 500 {
		meter.publish("meter", strings.Repeat("x", 400), false)
	}
	succeed(t, "set", "limit", "4MiB", "--dir", h.dir)
	expect(t, 0, "1 saved", "2\n", "send", "smoke", "--dir", h.dir)
}

package main

import (
	"testing"

	"github.com/eclipse/paho.golang/packets"
)

// journal/bugs/recovery-doubles-unfinished-publish.md
func TestARecoveryKnowsTheRepeatOfAnUnfinishedPublish(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	publish := func(meter *wireClient, id uint16, text string, again bool) {
		meter.send(&packets.Publish{Topic: "pulse", Payload: []byte(text), QoS: 2, PacketID: id, Duplicate: again})
		nextPacket[*packets.Pubrec](meter)
	}
	meter := connectWire(t, h.addr, lasting("meter"))
	for i, text := range []string{"repeated", "sent anew", "sent later"} {
		publish(meter, uint16(1+i), text, false)
	}
	h.kill()
	succeed(t, "recover", "--yes", "--keep-devices", "--dir", h.dir)
	h.serve(t)
	succeed(t, "release", "--yes", "--dir", h.dir)
	viewer := connectWire(t, h.addr, lasting("viewer"))
	viewer.subscribe("pulse", 1)

	// Some clients repeat what is unfinished though they are told that no session is present.
	meter = connectWire(t, h.addr, lasting("meter"))
	publish(meter, 1, "repeated", true)
	publish(meter, 2, "sent anew", false)
	viewer.expect("pulse", "sent anew")
	meter.send(&packets.Disconnect{})
	meter.expectClosed()

	// From now on, a marked message may be one whose first try went to the new Body, and was lost.
	meter = connectWire(t, h.addr, lasting("meter"))
	publish(meter, 1, "repeated", true)
	publish(meter, 3, "sent later", true)
	viewer.expect("pulse", "sent later")
}

package main

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
)

// journal/bugs/broker-clients-with-quirks.md
func TestAQoS2MessageThatMayNotBeARepeatIsReported(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	watcher := connectWire(t, h.addr, &packets.Connect{})
	watcher.subscribe("bell", 0)
	for _, id := range []string{"repeats", "restarts"} {
		for life := range 2 {
			c := connectWire(t, h.addr, lasting(id))
			c.send(&packets.Publish{Topic: "bell", Payload: []byte(id), QoS: 2, PacketID: 1, Duplicate: life > 0 && id == "repeats"})
			nextPacket[*packets.Pubrec](c)
		}
		watcher.expect("bell", id)
	}
	watcher.expectNoMore()
	expect(t, 0, `client \"restarts\": dropped 1 message from it`, "", "recv", "errors", "--count", "1", "--json", "--dir", h.dir)
}

// journal/bugs/broker-qos0-losses-unreported.md
func TestDeliveriesAtQoS0ThatABrokenLinkNeverCarriedAreReported(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	source := connectWire(t, h.addr, &packets.Connect{})
	source.subscribe("gone", 0)
	subscriber := func(id string) *wireClient {
		c := connectWire(t, h.addr, &packets.Connect{ClientID: id, WillTopic: "gone", WillMessage: []byte(id)})
		c.subscribe(id, 0)
		return c
	}
	served, clogged := subscriber("served"), subscriber("clogged")
	must(t, clogged.conn.(*net.TCPConn).SetReadBuffer(4<<10))
	source.publish("served", "on", false)
	served.expect("served", "on")
	source.publish("clogged", strings.Repeat("x", 1<<20), false)
	time.Sleep(time.Second) // The broker now counts both as having left the host.
	served.conn.Close()
	source.expect("gone", "served")
	clogged.conn.Close()
	expect(t, 0, `client \"clogged\": may have missed`, "", "recv", "errors", "--count", "1", "--json", "--dir", h.dir)
}

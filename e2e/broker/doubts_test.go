package broker

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/broker-clients-with-quirks.md
func TestAQoS2MessageThatMayNotBeARepeatIsReported(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	watcher := ConnectWire(t, h.Addr, &packets.Connect{})
	watcher.Subscribe("bell", 0)
	for _, id := range []string{"repeats", "restarts"} {
		for life := range 2 {
			c := ConnectWire(t, h.Addr, Lasting(id))
			c.Send(&packets.Publish{Topic: "bell", Payload: []byte(id), QoS: 2, PacketID: 1, Duplicate: life > 0 && id == "repeats"})
			NextPacket[*packets.Pubrec](c)
		}
		watcher.Expect("bell", id)
	}
	watcher.ExpectNoMore()
	Expect(t, 0, `client \"restarts\": dropped 1 message from it`, "", "recv", "errors", "--count", "1", "--json", "--dir", h.Dir)
}

// journal/bugs/broker-qos0-losses-unreported.md
func TestDeliveriesAtQoS0ThatABrokenLinkNeverCarriedAreReported(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	source := ConnectWire(t, h.Addr, &packets.Connect{})
	source.Subscribe("gone", 0)
	subscriber := func(id string) *WireClient {
		c := ConnectWire(t, h.Addr, &packets.Connect{ClientID: id, WillTopic: "gone", WillMessage: []byte(id)})
		c.Subscribe(id, 0)
		return c
	}
	served, clogged := subscriber("served"), subscriber("clogged")
	Must(t, clogged.Conn.(*net.TCPConn).SetReadBuffer(4<<10))
	source.Publish("served", "on", false)
	served.Expect("served", "on")
	source.Publish("clogged", strings.Repeat("x", 1<<20), false)
	time.Sleep(time.Second) // The broker now counts both as having left the host.
	served.Conn.Close()
	source.Expect("gone", "served")
	clogged.Conn.Close()
	Expect(t, 0, `client \"clogged\": may have missed`, "", "recv", "errors", "--count", "1", "--json", "--dir", h.Dir)
}

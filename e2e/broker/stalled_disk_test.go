package broker

import (
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// The leader still takes the lamp's hang-up, since it has yet to give up the lead. See journal/bugs/broker-stall-ends-clean-session.md.
func TestAClientThatLeavesWhileTheBodyOwesItAnAnswerMissesNothing(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := &BrokerHost{Device: LabDevice(t, "host", 0)}
	Succeed(t, "init", "--dir", h.Dir, "--name", h.Name, "--listen", "127.0.0.1:0")
	h.Serve(t)
	Succeed(t, "set", "mqtt-anonymous", "true", "--dir", h.Dir)
	connectLamp := func() *WireClient {
		lamp := ConnectWire(t, h.Addr, &packets.Connect{ClientID: "lamp", CleanStart: true})
		lamp.Subscribe("lamp", 1)
		return lamp
	}
	lamp, button := connectLamp(), ConnectWire(t, h.Addr, &packets.Connect{})
	time.Sleep(time.Second) // Until then its host counts as just returned.
	h.Impose("disk_stalled", true)
	time.Sleep(100 * time.Millisecond)
	lamp.Send(&packets.Publish{Topic: "state", QoS: 1, PacketID: 1})
	time.Sleep(1200 * time.Millisecond)
	Must(t, lamp.Conn.Close())
	time.Sleep(100 * time.Millisecond)
	h.Impose("disk_stalled", false)
	button.Publish("lamp", "on", false)
	lamp = connectLamp()
	button.Publish("lamp", "off", false)
	lamp.Expect("lamp", "on")
}

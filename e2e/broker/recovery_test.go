package broker

import (
	"testing"

	"github.com/eclipse/paho.golang/packets"

	. "github.com/hearthnet/bodyline/e2e/harness"
)

// journal/bugs/recovery-doubles-unfinished-publish.md
func TestARecoveryKnowsTheRepeatOfAnUnfinishedPublish(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	publish := func(meter *WireClient, id uint16, text string, again bool) {
		meter.Send(&packets.Publish{Topic: "pulse", Payload: []byte(text), QoS: 2, PacketID: id, Duplicate: again})
		NextPacket[*packets.Pubrec](meter)
	}
	meter := ConnectWire(t, h.Addr, Lasting("meter"))
	for i, text := range []string{"repeated", "sent anew", "sent later"} {
		publish(meter, uint16(1+i), text, false)
	}
	h.Kill()
	Succeed(t, "recover", "--yes", "--keep-devices", "--dir", h.Dir)
	h.Serve(t)
	Succeed(t, "release", "--yes", "--dir", h.Dir)
	viewer := ConnectWire(t, h.Addr, Lasting("viewer"))
	viewer.Subscribe("pulse", 1)

	// Some clients repeat what is unfinished though they are told that no session is present.
	meter = ConnectWire(t, h.Addr, Lasting("meter"))
	publish(meter, 1, "repeated", true)
	publish(meter, 2, "sent anew", false)
	viewer.Expect("pulse", "sent anew")
	meter.Send(&packets.Disconnect{})
	meter.ExpectClosed()

	// From now on, a marked message may be one whose first try went to the new Body, and was lost.
	meter = ConnectWire(t, h.Addr, Lasting("meter"))
	publish(meter, 1, "repeated", true)
	publish(meter, 3, "sent later", true)
	viewer.Expect("pulse", "sent later")
}

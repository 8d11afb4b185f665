package broker

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/broker-input-stays-deaf.md
func TestClientsCannotUseUpTheProgramsSubscriptions(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	for full, levels := false, 190; !full; {
		c, request := ConnectWire(t, h.Addr, &packets.Connect{}), &packets.Subscribe{PacketID: 1}
		for n := range 300 {
			request.Subscriptions = append(request.Subscriptions, packets.SubOptions{Topic: fmt.Sprint(strings.Repeat("/", levels), n)})
		}
		if c.Send(request); slices.Contains(NextPacket[*packets.Suback](c).Reasons, packets.SubackQuotaexceeded) {
			full, levels = levels == 0, 0
		}
	}
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "door.hcl", `mqtt_in "door" { topic = "house/front/door" }
		output "seen" { from = door }`))
	ConnectWire(t, h.Addr, &packets.Connect{}).Publish("house/front/door", "open", false)
	Expect(t, 0, "open", "", "recv", "seen", "--count", "1", "--dir", h.Dir)
}

// journal/bugs/broker-queues-stop-inputs.md
func TestQueuesThatFillTheBodyStopNoOtherInput(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "smoke.hcl", `input "smoke" { type = int }
		output "siren" { from = smoke }`))
	Expect(t, 0, "1 saved", "1\n", "send", "smoke", "--dir", h.Dir)
	for n := range 20 {
		c := ConnectWire(t, h.Addr, Lasting(fmt.Sprint(n)))
		c.Subscribe("meter", 1)
		c.Send(&packets.Disconnect{})
		c.ExpectClosed()
	}
	meter := ConnectWire(t, h.Addr, &packets.Connect{})
	for range 500 {
		meter.Publish("meter", strings.Repeat("x", 400), false)
	}
	Succeed(t, "set", "limit", "4MiB", "--dir", h.Dir)
	Expect(t, 0, "1 saved", "2\n", "send", "smoke", "--dir", h.Dir)
}

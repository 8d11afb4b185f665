package address

import (
	"fmt"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// listenAtTheAddress connects a client that never pings, so only a reset tells it that its connection is over.
func listenAtTheAddress(t *testing.T, on Namespace, id string) *WireClient {
	conn, err := on.Dial(OneAddress + ":1883")
	Must(t, err)
	t.Cleanup(func() { conn.Close() })
	c := &WireClient{T: t, Conn: conn}
	c.Send(&packets.Connect{ProtocolName: "MQTT", ProtocolVersion: 5, CleanStart: true, ClientID: id})
	NextPacket[*packets.Connack](c)
	c.Subscribe("nothing", 0)
	return c
}

func TestAClientOnTheOwnersMachineHearsOfAMove(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := NewThreeHosts(t, ServingMQTT)
	h.Hosts[0].Do("set", "address", OneNetwork)
	for _, fault := range []string{"stop", "kill", "pause"} {
		owner, _ := h.AwaitOwner()
		bridge := listenAtTheAddress(t, owner.Namespace, "bridge")
		_, mend := h.Lose(owner, fault)
		bridge.ExpectClosed()
		mend()
	}
}

// No other machine has a route to a container, so its own host must tell it.
func TestAContainerOnTheOwnersMachineHearsOfAMove(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := NewThreeHosts(t, ServingMQTT)
	h.Hosts[0].Do("set", "address", OneNetwork)
	for i, fault := range []string{"stop", "kill", "cut"} {
		owner, _ := h.AwaitOwner()
		bridge := listenAtTheAddress(t, newContainer(t, owner, fault, i), "bridge")
		_, mend := h.Lose(owner, fault)
		bridge.ExpectClosed()
		mend()
	}
}

// newContainer gives a machine its container number i, behind a device with this name.
func newContainer(t *testing.T, owner Machine, device string, i int) Namespace {
	container, pid := NewNamespace(t)
	network := fmt.Sprintf("198.18.%d.", i)
	owner.Ip(t, "link add name "+device+" type veth peer name eth0 netns "+pid, "address add "+network+"1/24 dev "+device, "link set dev "+device+" up")
	container.Ip(t, "address add "+network+"2/24 dev eth0", "link set eth0 up", "route add default via "+network+"1")
	return container
}

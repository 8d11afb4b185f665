package main

import (
	"fmt"
	"testing"

	"github.com/eclipse/paho.golang/packets"
)

// listenAtTheAddress connects a client that never pings, so only a reset tells it that its connection is over.
func listenAtTheAddress(t *testing.T, on namespace, id string) *wireClient {
	conn, err := on.dial(oneAddress + ":1883")
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	c := &wireClient{t, conn}
	c.send(&packets.Connect{ProtocolName: "MQTT", ProtocolVersion: 5, CleanStart: true, ClientID: id})
	nextPacket[*packets.Connack](c)
	c.subscribe("nothing", 0)
	return c
}

func TestAClientOnTheOwnersMachineHearsOfAMove(t *testing.T) {
	t.Parallel()
	h := newThreeHosts(t, servingMQTT)
	h.hosts[0].do("set", "address", oneNetwork)
	for _, fault := range []string{"stop", "kill", "pause"} {
		owner, _ := h.awaitOwner()
		bridge := listenAtTheAddress(t, owner.namespace, "bridge")
		_, mend := h.lose(owner, fault)
		bridge.expectClosed()
		mend()
	}
}

// No other machine has a route to a container, so its own host must tell it.
func TestAContainerOnTheOwnersMachineHearsOfAMove(t *testing.T) {
	t.Parallel()
	h := newThreeHosts(t, servingMQTT)
	h.hosts[0].do("set", "address", oneNetwork)
	for i, fault := range []string{"stop", "kill", "cut"} {
		owner, _ := h.awaitOwner()
		bridge := listenAtTheAddress(t, newContainer(t, owner, fault, i), "bridge")
		_, mend := h.lose(owner, fault)
		bridge.expectClosed()
		mend()
	}
}

// newContainer gives a machine its container number i, behind a device with this name.
func newContainer(t *testing.T, owner machine, device string, i int) namespace {
	container, pid := newNamespace(t)
	network := fmt.Sprintf("198.18.%d.", i)
	owner.ip(t, "link add name "+device+" type veth peer name eth0 netns "+pid, "address add "+network+"1/24 dev "+device, "link set dev "+device+" up")
	container.ip(t, "address add "+network+"2/24 dev eth0", "link set eth0 up", "route add default via "+network+"1")
	return container
}

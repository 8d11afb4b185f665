package main

import (
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
)

// journal/bugs/broker-hasty-publish.md
func TestALateGoodbyeDoesNotMakeAnOldConnectionNew(t *testing.T) {
	t.Parallel()
	hosts := openBrokerHosts(t, 3)
	hosts[2].signal(syscall.SIGSTOP)
	panel := connectWire(t, hosts[0].addr, lasting("panel"))
	panel.subscribe("t", 0)
	left := dialWire(t, hosts[2].addr, lasting("s"))
	left.send(&packets.Publish{Topic: "t", Payload: []byte("on")})
	time.Sleep(2 * time.Second) // The device's patience.
	device := connectWire(t, hosts[0].addr, lasting("s"))
	left.send(&packets.Disconnect{})
	hosts[2].signal(syscall.SIGCONT)
	if nextPacket[*packets.Connack](left).ReasonCode == 0 {
		t.Fatal("the old connection took over")
	}
	device.expectNoMore()
	panel.expectNoMore()
}

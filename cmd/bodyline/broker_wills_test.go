package main

import (
	"slices"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
)

// journal/bugs/broker-pings-keep-no-will.md
func TestADeviceThatOnlyPingsKeepsItsWillThroughAnElection(t *testing.T) {
	t.Parallel()
	dieAfterAnElection(t, func(attic *wireClient) {
		attic.send(&packets.Pingreq{})
		nextPacket[*packets.Pingresp](attic)
	})
}

func TestASilentDeviceKeepsItsWillThroughAnElection(t *testing.T) {
	t.Parallel()
	dieAfterAnElection(t, func(*wireClient) {})
}

// dieAfterAnElection has a device outlive an election by three seconds. A neighbour with its will connects during that.
func dieAfterAnElection(t *testing.T, twiceASecond func(*wireClient)) {
	hosts := openBrokerHosts(t, 3)
	leader := awaitWhole(t, hosts)
	stays := hosts[(slices.Index(hosts, leader)+1)%len(hosts)]
	detector := func(id string) *packets.Connect {
		return &packets.Connect{ClientID: id, WillTopic: "fault", WillMessage: []byte("offline"), WillProperties: &packets.Properties{}}
	}
	phone, attic := connectWire(t, stays.addr, lasting("phone")), connectWire(t, stays.addr, detector("attic"))
	phone.subscribe("fault", 0)
	leader.kill()
	connectWire(t, stays.addr, detector("cellar"))
	for range 6 {
		twiceASecond(attic)
		time.Sleep(500 * time.Millisecond)
	}
	must(t, attic.conn.Close())
	phone.expect("fault", "offline")
}

package main

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// The cottage's network has the home's numbers, and a third joins them as a VPN would. See journal/bugs/address-to-another-house.md.
func TestTheAddressDoesNotGoToAMemberBehindAVPN(t *testing.T) {
	t.Parallel()
	home := newLAN(t) // A skip must come before the mark.
	if needTUN(t); known.Bug(t, "the cottage has taken") {
		return
	}
	away, vpn := newLAN(t), newLAN(t)
	plug := func(at lan, name, number string) machine {
		n, pid := newNamespace(t)
		at.ip(t, "link add name "+name+" type veth peer name eth0 netns "+pid, "link set dev "+name+" master switch up")
		vpn.ip(t, "link add name "+name+" type veth peer name eth1 netns "+pid, "link set dev "+name+" master switch up")
		n.ip(t, "link set lo up", "link set eth0 up", "link set eth1 up", "address add 192.0.2."+number+"/24 dev eth0", "address add 198.51.100."+number+"/24 dev eth1")
		m := machine{newDevice(t, name, n...), n}
		m.listen = "198.51.100." + number + ":7447"
		return m
	}
	server, pi, cottage := plug(home, "server", "1"), plug(home, "pi", "2"), plug(away, "cottage", "3")
	server.found("storage")
	pi.join(server.device, "storage")
	cottage.join(server.device, "storage", servingMQTT(cottage)...)
	server.await("three holders", whole)
	server.do("set", "address", oneNetwork)
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
		if cottage.has(oneAddress) {
			t.Fatal("the cottage has taken the home's address")
		}
	}
}

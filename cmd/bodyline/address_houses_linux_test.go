package main

import (
	"fmt"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// twoHouses has the cottage lead, which would otherwise make it the first choice. See journal/bugs/address-to-another-house.md.
func twoHouses(t *testing.T) (server, pi, cottage machine, ownerAfter func(last string) string) {
	home, away, vpn := newLAN(t), newLAN(t), newLAN(t)
	needTUN(t)
	plug := func(at lan, name string, number, router int) machine {
		m := plugWithVPN(t, at, vpn, name, fmt.Sprint(number))
		m.ip(t, "route add default via 192.0.2.254", fmt.Sprintf("neighbour add 192.0.2.254 dev eth0 lladdr 02:00:00:00:00:%02d", router))
		return m
	}
	server, pi, cottage = plug(home, "server", 1, 1), plug(home, "pi", 2, 1), plug(away, "cottage", 3, 2)
	cottage.found("storage", servingMQTT(cottage)...)
	server.join(cottage.device, "storage", servingMQTT(server)...)
	pi.join(cottage.device, "storage", servingMQTT(pi)...)
	cottage.await("three holders", whole)
	cottage.do("set", "address", oneNetwork)
	return server, pi, cottage, func(last string) string {
		return cottage.await("an owner", func(s bodyline.Status) bool {
			return s.Address != nil && s.Address.Owner != "" && s.Address.Owner != last
		}).Address.Owner
	}
}

func TestTheAddressStaysBehindTheRouterThatMostHostsHave(t *testing.T) {
	t.Parallel()
	server, pi, _, ownerAfter := twoHouses(t)
	first := ownerAfter("")
	if first == "cottage" {
		t.Fatal("the cottage has taken the home's address")
	}
	must(t, map[string]machine{"server": server, "pi": pi}[first].host.cmd.Process.Kill())
	if ownerAfter(first) == "cottage" {
		t.Fatal("the address has moved to the cottage")
	}
}

func TestRestartsDoNotForgetTheRouterOfAHostThatIsOff(t *testing.T) {
	const astray = "the address has gone to the cottage"
	t.Parallel()
	newLAN(t) // A skip must come before the mark.
	if needTUN(t); known.Bug(t, astray) {
		return
	}
	server, pi, cottage, ownerAfter := twoHouses(t)
	ownerAfter("")
	pi.kill()
	for range 30 { // Either may win the election, and the bug needs the cottage to.
		server.kill()
		cottage.kill()
		cottage.run(servingMQTT(cottage)...)
		server.run(servingMQTT(server)...)
		if ownerAfter("pi") == "cottage" {
			t.Fatal(astray)
		}
	}
}

// plugWithVPN makes a machine on a house's network, which meets the other members on a second one.
func plugWithVPN(t *testing.T, at, vpn lan, name, number string) machine {
	t.Helper()
	n, pid := newNamespace(t)
	at.ip(t, "link add name "+name+" type veth peer name eth0 netns "+pid, "link set dev "+name+" master switch up")
	vpn.ip(t, "link add name "+name+" type veth peer name eth1 netns "+pid, "link set dev "+name+" master switch up")
	n.ip(t, "link set lo up", "link set eth0 up", "link set eth1 up", "address add 192.0.2."+number+"/24 dev eth0", "address add 198.51.100."+number+"/24 dev eth1")
	m := machine{newDevice(t, name, n...), n}
	m.listen = "198.51.100." + number + ":7447"
	return m
}

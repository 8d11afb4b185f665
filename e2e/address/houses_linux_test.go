package address

import (
	"fmt"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// twoHouses has the cottage lead, which would otherwise make it the first choice. See journal/bugs/address-to-another-house.md.
func twoHouses(t *testing.T) (server, pi, cottage Machine, ownerAfter func(last string) string) {
	home, away, vpn := NewLAN(t), NewLAN(t), NewLAN(t)
	NeedTUN(t)
	server, pi, cottage = plugBehind(t, 1, home, vpn, "server", "1"), plugBehind(t, 1, home, vpn, "pi", "2"), plugBehind(t, 2, away, vpn, "cottage", "3")
	cottage.Found("storage", ServingMQTT(cottage)...)
	server.Join(cottage.Device, "storage", ServingMQTT(server)...)
	pi.Join(cottage.Device, "storage", ServingMQTT(pi)...)
	cottage.Await("three holders", Whole)
	cottage.Do("set", "address", OneNetwork)
	return server, pi, cottage, func(last string) string {
		return cottage.Await("an owner", func(s bodyline.Status) bool {
			return s.Address != nil && s.Address.Owner != "" && s.Address.Owner != last
		}).Address.Owner
	}
}

func TestTheAddressStaysBehindTheRouterThatMostHostsHave(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	server, pi, _, ownerAfter := twoHouses(t)
	first := ownerAfter("")
	if first == "cottage" {
		t.Fatal("the cottage has taken the home's address")
	}
	Must(t, map[string]Machine{"server": server, "pi": pi}[first].Host.Cmd.Process.Kill())
	if ownerAfter(first) == "cottage" {
		t.Fatal("the address has moved to the cottage")
	}
}

func TestRestartsDoNotForgetTheRouterOfAHostThatIsOff(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	server, pi, cottage, ownerAfter := twoHouses(t)
	ownerAfter("")
	pi.Kill()
	for range 30 { // Either may win the election, and the bug needs the cottage to.
		server.Kill()
		cottage.Kill()
		cottage.Run(ServingMQTT(cottage)...)
		server.Run(ServingMQTT(server)...)
		if ownerAfter("pi") == "cottage" {
			t.Fatal("the address has gone to the cottage")
		}
		if cottage.Await("a leader", HasMajority).Leader == "cottage" {
			return
		}
	}
	t.Fatal("the cottage never led")
}

func TestTheAddressStaysInTheHouseWhereItWasSet(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for _, knowsItsRouter := range []bool{true, false} {
		home, away, vpn := NewLAN(t), NewLAN(t), NewLAN(t)
		NeedTUN(t)
		server, pi, cottage := plugBehind(t, 1, home, vpn, "server", "1"), plugBehind(t, 1, home, vpn, "pi", "2"), plugBehind(t, 2, away, vpn, "cottage", "3")
		if !knowsItsRouter {
			cottage.Ip(t, "route delete default")
		}
		cottage.Found("storage", ServingMQTT(cottage)...) // It leads, which speaks for it.
		server.Join(cottage.Device, "storage", ServingMQTT(server)...)
		pi.Join(cottage.Device, "storage")
		cottage.Await("three holders", Whole)
		pi.Do("set", "address", OneNetwork)
		if s := cottage.Await("an owner", func(s bodyline.Status) bool { return s.Address != nil && s.Address.Owner != "" }); s.Address.Owner != "server" {
			t.Fatalf("%s has taken the home's address", s.Address.Owner)
		}
	}
}

// plugBehind is plugWithVPN in a house that has the router of this number.
func plugBehind(t *testing.T, router int, at, vpn LAN, name, number string) Machine {
	m := plugWithVPN(t, at, vpn, name, number)
	m.Ip(t, "route add default via 192.0.2.254", fmt.Sprintf("neighbour add 192.0.2.254 dev eth0 lladdr 02:00:00:00:00:%02d", router))
	return m
}

// plugWithVPN makes a machine on a house's network, which meets the other members on a second one.
func plugWithVPN(t *testing.T, at, vpn LAN, name, number string) Machine {
	t.Helper()
	n, pid := NewNamespace(t)
	at.Ip(t, "link add name "+name+" type veth peer name eth0 netns "+pid, "link set dev "+name+" master switch up")
	vpn.Ip(t, "link add name "+name+" type veth peer name eth1 netns "+pid, "link set dev "+name+" master switch up")
	n.Ip(t, "link set lo up", "link set eth0 up", "link set eth1 up", "address add 192.0.2."+number+"/24 dev eth0", "address add 198.51.100."+number+"/24 dev eth1")
	m := Machine{Device: NewDevice(t, name, n...), Namespace: n}
	m.Listen = "198.51.100." + number + ":7447"
	return m
}

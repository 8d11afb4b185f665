package main

import (
	"errors"
	"os"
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
	server, pi, cottage := plugWithVPN(t, home, vpn, "server", "1"), plugWithVPN(t, home, vpn, "pi", "2"), plugWithVPN(t, away, vpn, "cottage", "3")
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

// journal/bugs/address-client-on-the-owner.md
func TestAContainerBesideAPausedOwnerHearsOfAMove(t *testing.T) {
	t.Parallel()
	newLAN(t) // A skip must come before the mark.
	if needTUN(t); known.Bug(t, "the container still has its connection") {
		return
	}
	h := newThreeHosts(t, servingMQTT)
	h.hosts[0].do("set", "address", oneNetwork)
	owner, _ := h.awaitOwner()
	bridge := listenAtTheAddress(t, newContainer(t, owner, "bridge", 0), "bridge")
	at, _ := h.lose(owner, "pause")
	must(t, bridge.conn.SetReadDeadline(at.Add(5*time.Second)))
	if _, err := bridge.conn.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the container still has its connection")
	}
}

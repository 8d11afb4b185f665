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

package address

import (
	"errors"
	"os"
	"testing"
	"time"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// The cottage's network has the home's numbers, and a third joins them as a VPN would. See journal/bugs/address-to-another-house.md.
func TestTheAddressDoesNotGoToAMemberBehindAVPN(t *testing.T) {
	t.Parallel()
	home := NewLAN(t) // A skip must come before the mark.
	if NeedTUN(t); known.Bug(t, "the cottage has taken") {
		return
	}
	away, vpn := NewLAN(t), NewLAN(t)
	server, pi, cottage := plugWithVPN(t, home, vpn, "server", "1"), plugWithVPN(t, home, vpn, "pi", "2"), plugWithVPN(t, away, vpn, "cottage", "3")
	server.Found("storage")
	pi.Join(server.Device, "storage")
	cottage.Join(server.Device, "storage", ServingMQTT(cottage)...)
	server.Await("three holders", Whole)
	server.Do("set", "address", OneNetwork)
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
		if cottage.Has(OneAddress) {
			t.Fatal("the cottage has taken the home's address")
		}
	}
}

// journal/bugs/address-client-on-the-owner.md
func TestAContainerBesideAPausedOwnerHearsOfAMove(t *testing.T) {
	t.Parallel()
	NewLAN(t) // A skip must come before the mark.
	if NeedTUN(t); known.Bug(t, "the container still has its connection") {
		return
	}
	h := NewThreeHosts(t, ServingMQTT)
	h.Hosts[0].Do("set", "address", OneNetwork)
	owner, _ := h.AwaitOwner()
	bridge := listenAtTheAddress(t, newContainer(t, owner, "bridge", 0), "bridge")
	at, _ := h.Lose(owner, "pause")
	Must(t, bridge.Conn.SetReadDeadline(at.Add(5*time.Second)))
	if _, err := bridge.Conn.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the container still has its connection")
	}
}

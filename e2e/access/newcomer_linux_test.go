package access

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// withALaterMember returns three holders at the usual port. The second is shared and only dials out, and the third has joined after it.
func withALaterMember(t *testing.T, flags ...string) (a, b, c Machine, body string) {
	home := NewLAN(t)
	a, b, c = home.Plug("a", "192.0.2.1"), home.Plug("b", "192.0.2.2"), home.Plug("c", "192.0.2.3")
	a.Found("storage", flags...)
	b.Listen = "none"
	b.Do("init", "--name", b.Name, "--listen", b.Listen)
	if b.Join(a.Device, "storage", flags...); b.UsesMulticast() {
		t.Error("b uses multicast before it needs to")
	}
	c.Join(a.Device, "storage", flags...)
	return a, b, c, a.AwaitUp("b", "c").Body
}

func survives(lost, other Machine) {
	lost.Await("all to meet", Whole)
	lost.Kill()
	other.Await("a majority", func(s bodyline.Status) bool { return s.Majority && s.Leader != lost.Name })
}

func TestASharedHostThatOnlyDialsOutDiscoversALaterMember(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a, _, c, _ := withALaterMember(t)
	survives(a, c)
}

func TestATenantsWordDoesNotOpenTheUsualPortOfAPrivateAddress(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a, b, c, body := withALaterMember(t, "--mdns=false")
	a.Await("b to say that it may not dial", func(s bodyline.Status) bool {
		if Whole(s) {
			t.Fatal("b has dialled an address that only its tenant gave it")
		}
		troubles := Fetch[bodyline.Status](t, "status", "--body", body, "--dir", b.Dir).Troubles
		return slices.ContainsFunc(troubles, func(trouble bodyline.Trouble) bool { return trouble.Kind == api.Barred })
	})
	b.Do("allow", "network", "192.0.2.3:7447", "--body", body)
	survives(a, c)
}

package main

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/client/protocol"
)

// withALaterMember returns three holders at the usual port. The second is shared and only dials out, and the third has joined after it.
func withALaterMember(t *testing.T, flags ...string) (a, b, c machine, body string) {
	home := newLAN(t)
	a, b, c = home.plug("a", "192.0.2.1"), home.plug("b", "192.0.2.2"), home.plug("c", "192.0.2.3")
	a.found("storage", flags...)
	b.listen = "none"
	b.do("init", "--name", b.name, "--listen", b.listen)
	if b.join(a.device, "storage", flags...); b.usesMulticast() {
		t.Error("b uses multicast before it needs to")
	}
	c.join(a.device, "storage", flags...)
	return a, b, c, a.awaitUp("b", "c").Body
}

func survives(lost, other machine) {
	lost.await("all to meet", whole)
	lost.kill()
	other.await("a majority", func(s bodyline.Status) bool { return s.Majority && s.Leader != lost.name })
}

func TestASharedHostThatOnlyDialsOutDiscoversALaterMember(t *testing.T) {
	t.Parallel()
	a, _, c, _ := withALaterMember(t)
	survives(a, c)
}

func TestATenantsWordDoesNotOpenTheUsualPortOfAPrivateAddress(t *testing.T) {
	t.Parallel()
	a, b, c, body := withALaterMember(t, "--mdns=false")
	a.await("b to say that it may not dial", func(s bodyline.Status) bool {
		if whole(s) {
			t.Fatal("b has dialled an address that only its tenant gave it")
		}
		troubles := fetch[bodyline.Status](t, "status", "--body", body, "--dir", b.dir).Troubles
		return slices.ContainsFunc(troubles, func(trouble bodyline.Trouble) bool { return trouble.Kind == protocol.Barred })
	})
	b.do("allow", "network", "192.0.2.3:7447", "--body", body)
	survives(a, c)
}

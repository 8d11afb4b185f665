package main

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/shared-dialler-misses-newcomer.md
func TestASharedHostThatOnlyDialsOutMeetsALaterMember(t *testing.T) {
	if t.Parallel(); known.Bug(t, "b may not dial c") {
		return
	}
	meetsALaterMember(t, newDevice(t, "a"), newDevice(t, "b"), newDevice(t, "c"))
}

func meetsALaterMember(t *testing.T, a, b, c *device) {
	a.found("storage", "--mdns=false")
	b.listen = "none"
	b.do("init", "--name", b.name, "--listen", b.listen)
	b.join(a, "storage", "--mdns=false")
	c.join(a, "storage", "--mdns=false")
	body := a.awaitUp("b", "c").Body
	a.await("b and c to meet", func(s bodyline.Status) bool {
		troubles := fetch[bodyline.Status](t, "status", "--body", body, "--dir", b.dir).Troubles
		if slices.ContainsFunc(troubles, func(trouble bodyline.Trouble) bool { return trouble.Kind == protocol.Barred }) {
			t.Fatal("b may not dial c, so the Body cannot survive the loss of a")
		}
		return whole(s)
	})
	a.kill()
	c.await("a majority without a", func(s bodyline.Status) bool { return s.Majority && s.Leader != "a" })
}

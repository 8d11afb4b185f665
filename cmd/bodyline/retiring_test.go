package main

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline"
)

func TestARetiringHolderWorksAndInvitesWhileNobodyElseCan(t *testing.T) {
	t.Parallel()
	a := newDevice(t, "a").found("storage")
	a.deploy(passOn(1))
	b := newDevice(t, "b").join(a, "storage")
	a.awaitUp("b")
	b.kill()
	a.awaitAway("b")
	expect(t, 1, "", "", "remove", "a", "--timeout", "1s", "--dir", a.dir)
	a.await("its retirement", func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Members, func(m bodyline.MemberStatus) bool { return m.Retiring })
	})
	a.send("in", "7")
	c := newDevice(t, "c").join(a, "storage")
	c.heldBy("c")
	if got := c.do("recv", "out", "--count", "1"); got != "7\n" {
		t.Errorf("the output has %q", got)
	}
}

func TestTheLastMemberWithAnAddressIsNotRemovedFromBetweenOthers(t *testing.T) {
	t.Parallel()
	hub := newDevice(t, "hub").found("storage")
	var phones []*device
	for _, name := range []string{"p", "q", "r"} {
		phone := newDevice(t, name)
		phone.listen = "none"
		phones = append(phones, phone.join(hub, "storage"))
	}
	hub.awaitUp("p", "q", "r")
	expect(t, 1, "could not reach each other", "", "remove", "hub", "--shrink", "--dir", hub.dir)
	newDevice(t, "heir").join(hub, "storage").awaitUp("p", "q", "r")
	phones[0].do("remove", "hub")
	phones[1].deploy(passOn(1))
}

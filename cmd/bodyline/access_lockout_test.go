package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/client/protocol"
)

func TestAMemberThatKeepsItselfCannotLockTheOwnerOut(t *testing.T) {
	t.Parallel()
	founder := newDevice(t, "founder").found("storage")
	own := newDevice(t, "own").join(founder, "storage")
	stranger := newDevice(t, "stranger").join(founder, "", "--hold=false")
	stranger.awaitUp("own")
	// A token of the founder vouches for nobody else, so every invitee becomes unconfirmed. It may end before it is answered.
	start(t, "remove", "founder", "--shrink", "--token", issue(t, founder.dir, "owner").token, "--addr", founder.listen)
	stranger.await("the question", func(s bodyline.Status) bool { return len(s.Troubles) > 0 && len(s.Members) == 2 })
	stranger.do("keep", "stranger")
	own.do("remove", "stranger", "--shrink")
	own.do("keep", "own")
}

// withAStrangersUser returns a broker's host whose user "guest" was added by the unconfirmed member "stranger".
func withAStrangersUser(t *testing.T) *brokerHost {
	pi := openBrokerHosts(t, 1)[0]
	laptop := newDevice(t, "laptop")
	laptop.enrol(fetch[protocol.Invitation](t, "invite", "--dir", pi.dir).Code, "")
	laptop.run("--hold=false").awaitUp(pi.name)
	stranger := newDevice(t, "stranger").join(laptop, "", "--hold=false")
	stranger.awaitUp(pi.name)
	expect(t, 0, "Saved", "key\n", "mqtt", "user", "guest", "--dir", stranger.dir)
	expect(t, 0, "a thief's: stranger", "", "remove", "laptop", "--shrink", "--dir", pi.dir)
	return pi
}

func TestAnUnconfirmedMembersMQTTUserIsListedAsSuspended(t *testing.T) {
	t.Parallel()
	pi := withAStrangersUser(t)
	suspended := func() bool {
		return slices.ContainsFunc(fetch[protocol.MQTTUsers](t, "mqtt", "users", "--dir", pi.dir).Users, func(user protocol.MQTTUser) bool {
			return user.Name == "guest" && user.Suspended
		})
	}
	if !suspended() {
		t.Error("the refused user looks fine")
	}
	succeed(t, "mqtt", "keep", "--dir", pi.dir) // That is for the removed laptop's users, and must not let the stranger's in.
	expect(t, 0, "suspended until `bodyline keep stranger`", "", "mqtt", "users", "--dir", pi.dir)
	if succeed(t, "keep", "stranger", "--dir", pi.dir); suspended() {
		t.Error("the user of a kept member looks suspended")
	}
}

func TestAnUnconfirmedMembersMQTTUserIsRefused(t *testing.T) {
	t.Parallel()
	pi := withAStrangersUser(t)
	if code := nextPacket[*packets.Connack](dialWire(t, pi.addr, as("guest", "key", ""))).ReasonCode; code != notAuthorized {
		t.Errorf("the stranger's user got %#x", code)
	}
	succeed(t, "keep", "stranger", "--dir", pi.dir)
	if code := nextPacket[*packets.Connack](dialWire(t, pi.addr, as("guest", "key", ""))).ReasonCode; code != 0 {
		t.Errorf("once the member is kept, its user gets %#x", code)
	}
}

func TestTheOwnerIsNotLockedOutIfTheOnlyConfirmedMemberDies(t *testing.T) {
	t.Parallel()
	founder := newDevice(t, "founder").found("storage")
	a, b := newDevice(t, "a").join(founder, "storage"), newDevice(t, "b").join(founder, "storage")
	newDevice(t, "c").join(founder, "storage").awaitUp("a", "b")
	a.awaitUp("b", "c")
	a.do("remove", "founder")
	b.heldBy("a", "b", "c")
	expect(t, 1, "bodyline keep", "", "remove", "a", "--shrink", "--dir", b.dir)
	a.kill()
	eventually(t, "b has its rights back", func() bool { return attempt(t, "", "label", "works=yes", "--dir", b.dir).status == 0 })
	b.do("remove", "a", "--shrink")
	b.do("keep", "b,c")
}

func TestASuspendedMemberCanVouchWhenItsDeciderIsDead(t *testing.T) {
	t.Parallel()
	founder := labDevice(t, "founder", 0).onBoard("").found("storage")
	join := func(name string) *device { return labDevice(t, name, 0).onBoard("").join(founder, "storage") }
	a, b, c := join("a"), join("b"), join("c")
	a.awaitUp("b", "c")
	a.do("remove", "founder")
	b.heldBy("a", "b", "c")
	c.heldBy("a", "b", "c")
	killTogether(founder, a, b, c)
	c.reboot()
	b.reboot().await("a wait", func(s bodyline.Status) bool {
		return strings.HasPrefix(s.Reason, "b and c rebooted, so the Body waits for a")
	})
	b.do("vouch")
	eventually(t, "b has its rights back", func() bool { return attempt(t, "", "label", "works=yes", "--dir", b.dir).status == 0 })
}

func TestOnlyAnOwnerMayVouch(t *testing.T) {
	t.Parallel()
	a := newDevice(t, "a").found("storage")
	for _, role := range []string{"watch", "use"} {
		expect(t, 1, "that takes owner", "", "vouch", "--token", issue(t, a.dir, role).token, "--addr", a.listen)
	}
}

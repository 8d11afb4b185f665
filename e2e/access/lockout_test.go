package access

import (
	"slices"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAMemberThatKeepsItselfCannotLockTheOwnerOut(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	founder := NewDevice(t, "founder").Found("storage")
	own := NewDevice(t, "own").Join(founder, "storage")
	stranger := NewDevice(t, "stranger").Join(founder, "", "--hold=false")
	stranger.AwaitUp("own")
	// A token of the founder vouches for nobody else, so every invitee becomes unconfirmed. It may end before it is answered.
	Start(t, "remove", "founder", "--shrink", "--token", Issue(t, founder.Dir, "owner").Token, "--addr", founder.Listen)
	stranger.Await("the question", func(s bodyline.Status) bool { return len(s.Troubles) > 0 && len(s.Members) == 2 })
	stranger.Do("keep", "stranger")
	own.Do("remove", "stranger", "--shrink")
	own.Do("keep", "own")
}

// withAStrangersUser returns a broker's host whose user "guest" was added by the unconfirmed member "stranger".
func withAStrangersUser(t *testing.T) *BrokerHost {
	pi := OpenBrokerHosts(t, 1)[0]
	laptop := NewDevice(t, "laptop")
	laptop.Enrol(Fetch[api.Invitation](t, "invite", "--dir", pi.Dir).Code, "")
	laptop.Run("--hold=false").AwaitUp(pi.Name)
	stranger := NewDevice(t, "stranger").Join(laptop, "", "--hold=false")
	stranger.AwaitUp(pi.Name)
	Expect(t, 0, "Saved", "key\n", "mqtt", "user", "guest", "--dir", stranger.Dir)
	Expect(t, 0, "a thief's: stranger", "", "remove", "laptop", "--shrink", "--dir", pi.Dir)
	return pi
}

func TestAnUnconfirmedMembersMQTTUserIsListedAsSuspended(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi := withAStrangersUser(t)
	suspended := func() bool {
		return slices.ContainsFunc(Fetch[api.MQTTUsers](t, "mqtt", "users", "--dir", pi.Dir).Users, func(user api.MQTTUser) bool {
			return user.Name == "guest" && user.Suspended
		})
	}
	if !suspended() {
		t.Error("the refused user looks fine")
	}
	Succeed(t, "mqtt", "keep", "--dir", pi.Dir) // That is for the removed laptop's users, and must not let the stranger's in.
	Expect(t, 0, "suspended until `bodyline keep stranger`", "", "mqtt", "users", "--dir", pi.Dir)
	if Succeed(t, "keep", "stranger", "--dir", pi.Dir); suspended() {
		t.Error("the user of a kept member looks suspended")
	}
}

func TestAnUnconfirmedMembersMQTTUserIsRefused(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi := withAStrangersUser(t)
	if code := NextPacket[*packets.Connack](DialWire(t, pi.Addr, As("guest", "key", ""))).ReasonCode; code != NotAuthorized {
		t.Errorf("the stranger's user got %#x", code)
	}
	Succeed(t, "keep", "stranger", "--dir", pi.Dir)
	if code := NextPacket[*packets.Connack](DialWire(t, pi.Addr, As("guest", "key", ""))).ReasonCode; code != 0 {
		t.Errorf("once the member is kept, its user gets %#x", code)
	}
}

func TestTheOwnerIsNotLockedOutIfTheOnlyConfirmedMemberDies(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	founder := NewDevice(t, "founder").Found("storage")
	a, b := NewDevice(t, "a").Join(founder, "storage"), NewDevice(t, "b").Join(founder, "storage")
	NewDevice(t, "c").Join(founder, "storage").AwaitUp("a", "b")
	a.AwaitUp("b", "c")
	a.Do("remove", "founder")
	b.HeldBy("a", "b", "c")
	Expect(t, 1, "bodyline keep", "", "remove", "a", "--shrink", "--dir", b.Dir)
	a.Kill()
	Eventually(t, "b has its rights back", func() bool { return Attempt(t, "", "label", "works=yes", "--dir", b.Dir).Status == 0 })
	b.Do("remove", "a", "--shrink")
	b.Do("keep", "b,c")
}

func TestASuspendedMemberCanVouchWhenItsDeciderIsDead(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	founder := LabDevice(t, "founder", 0).OnBoard("").Found("storage")
	join := func(name string) *Device { return LabDevice(t, name, 0).OnBoard("").Join(founder, "storage") }
	a, b, c := join("a"), join("b"), join("c")
	a.AwaitUp("b", "c")
	a.Do("remove", "founder")
	b.HeldBy("a", "b", "c")
	c.HeldBy("a", "b", "c")
	KillTogether(founder, a, b, c)
	c.Reboot()
	b.Reboot().Await("a wait", func(s bodyline.Status) bool {
		return strings.HasPrefix(s.Reason, "b and c rebooted, so the Body waits for a")
	})
	b.Do("vouch")
	Eventually(t, "b has its rights back", func() bool { return Attempt(t, "", "label", "works=yes", "--dir", b.Dir).Status == 0 })
}

func TestOnlyAnOwnerMayVouch(t *testing.T) {
	t.Parallel()
	a := NewDevice(t, "a").Found("storage")
	for _, role := range []string{"watch", "use"} {
		Expect(t, 1, "that takes owner", "", "vouch", "--token", Issue(t, a.Dir, role).Token, "--addr", a.Listen)
	}
}

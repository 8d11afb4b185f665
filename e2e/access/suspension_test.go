package access

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// withAThiefsMember returns a founder, its laptop, and a member that the laptop has let in.
func withAThiefsMember(t *testing.T) (pi, laptop, stranger *Device) {
	pi = NewDevice(t, "pi").Found("storage")
	laptop = NewDevice(t, "laptop").Join(pi, "", "--hold=false")
	laptop.AwaitUp("pi")
	stranger = NewDevice(t, "stranger").Join(laptop, "display", "--hold=false")
	stranger.AwaitUp("pi")
	return pi, laptop, stranger
}

// See journal/bugs/members-outlive-their-inviter.md.
func TestAnUnconfirmedMemberHasNoRightsWhileAnyConfirmedOneRuns(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi, laptop, stranger := withAThiefsMember(t)
	desk := NewDevice(t, "desk").Join(pi, "display", "--hold=false")
	desk.AwaitUp("pi")
	pi.Deploy("input \"in\" { type = int }\nlog \"shown\" {\nfrom = in\nneeds = [\"display\"]\n}\n")
	laptop.Kill()
	desk.Do("remove", "laptop", "--shrink")
	stranger.Await("desk runs it", func(s bodyline.Status) bool { return len(s.Members) == 3 && s.Placement["shown"] == "desk" })
	desk.Host.Stop()
	stranger.Await("a plan without desk", func(s bodyline.Status) bool { return s.Placement["shown"] != "desk" })
	Expect(t, 1, "bodyline keep", "", "set", "limit", "1GiB", "--dir", stranger.Dir)
	pi.AwaitRefusal("shown", "bodyline keep stranger")

	pi.Do("remove", "desk", "--shrink", "--keep-tokens")
	stranger.Await("desk has gone", func(s bodyline.Status) bool { return len(s.Members) == 2 })
	Expect(t, 1, "bodyline keep", "", "set", "limit", "1GiB", "--dir", stranger.Dir)

	pi.Do("keep", "stranger")
	Eventually(t, "the kept member runs it", func() bool {
		return slices.ContainsFunc(Fetch[bodyline.Plan](t, "plan", "--dir", pi.Dir).Components, func(c api.Placed) bool { return c.Host == "stranger" })
	})
}

func TestARemovalByTheStolenDevicesOwnTokenSuspendsItsInviteesToo(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi, laptop, stranger := withAThiefsMember(t)
	Start(t, "remove", "laptop", "--shrink", "--token", Issue(t, laptop.Dir, "owner").Token, "--addr", laptop.Listen) // The token may end before it is answered.
	stranger.Await("the question", func(s bodyline.Status) bool { return len(s.Troubles) > 0 && len(s.Members) == 2 })
	Expect(t, 1, "bodyline keep", "", "set", "limit", "1GiB", "--dir", stranger.Dir)
	pi.Do("remove", "stranger", "--shrink")
}

func TestAMemberThatKeepsItselfAfterItsDeciderHasGoneSuspendsNobody(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	founder := NewDevice(t, "founder").Found("storage")
	own := NewDevice(t, "own").Join(founder, "storage")
	desk, stranger := NewDevice(t, "desk").Join(founder, "", "--hold=false"), NewDevice(t, "stranger").Join(founder, "", "--hold=false")
	own.AwaitUp("desk", "stranger")
	desk.AwaitUp("own")
	desk.Do("remove", "founder", "--shrink")
	stranger.Await("the question", func(s bodyline.Status) bool { return len(s.Members) == 3 })
	desk.Host.Stop()
	Eventually(t, "the stranger has its rights back", func() bool { return Attempt(t, "", "set", "limit", "1GiB", "--dir", stranger.Dir).Status == 0 })
	stranger.Do("remove", "desk", "--shrink")
	stranger.Do("keep", "stranger")
	own.Await("the answer", func(s bodyline.Status) bool { return len(s.Members) == 2 && !s.Members[1].Unconfirmed })
	own.Do("remove", "stranger", "--shrink")
	own.Do("keep", "own")
}

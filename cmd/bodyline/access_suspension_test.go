package main

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/client/protocol"
)

// withAThiefsMember returns a founder, its laptop, and a member that the laptop has let in.
func withAThiefsMember(t *testing.T) (pi, laptop, stranger *device) {
	pi = newDevice(t, "pi").found("storage")
	laptop = newDevice(t, "laptop").join(pi, "", "--hold=false")
	laptop.awaitUp("pi")
	stranger = newDevice(t, "stranger").join(laptop, "display", "--hold=false")
	stranger.awaitUp("pi")
	return pi, laptop, stranger
}

// See journal/bugs/members-outlive-their-inviter.md.
func TestAnUnconfirmedMemberHasNoRightsWhileAnyConfirmedOneRuns(t *testing.T) {
	t.Parallel()
	pi, laptop, stranger := withAThiefsMember(t)
	desk := newDevice(t, "desk").join(pi, "display", "--hold=false")
	desk.awaitUp("pi")
	pi.deploy("input \"in\" { type = int }\nlog \"shown\" {\nfrom = in\nneeds = [\"display\"]\n}\n")
	laptop.kill()
	desk.do("remove", "laptop", "--shrink")
	stranger.await("desk runs it", func(s bodyline.Status) bool { return len(s.Members) == 3 && s.Placement["shown"] == "desk" })
	desk.host.stop()
	stranger.await("a plan without desk", func(s bodyline.Status) bool { return s.Placement["shown"] != "desk" })
	expect(t, 1, "bodyline keep", "", "set", "limit", "1GiB", "--dir", stranger.dir)
	pi.awaitRefusal("shown", "bodyline keep stranger")

	pi.do("remove", "desk", "--shrink", "--keep-tokens")
	stranger.await("desk has gone", func(s bodyline.Status) bool { return len(s.Members) == 2 })
	expect(t, 1, "bodyline keep", "", "set", "limit", "1GiB", "--dir", stranger.dir)

	pi.do("keep", "stranger")
	eventually(t, "the kept member runs it", func() bool {
		return slices.ContainsFunc(fetch[bodyline.Plan](t, "plan", "--dir", pi.dir).Components, func(c protocol.Placed) bool { return c.Host == "stranger" })
	})
}

func TestARemovalByTheStolenDevicesOwnTokenSuspendsItsInviteesToo(t *testing.T) {
	t.Parallel()
	pi, laptop, stranger := withAThiefsMember(t)
	start(t, "remove", "laptop", "--shrink", "--token", issue(t, laptop.dir, "owner").token, "--addr", laptop.listen) // The token may end before it is answered.
	stranger.await("the question", func(s bodyline.Status) bool { return len(s.Troubles) > 0 && len(s.Members) == 2 })
	expect(t, 1, "bodyline keep", "", "set", "limit", "1GiB", "--dir", stranger.dir)
	pi.do("remove", "stranger", "--shrink")
}

func TestAMemberThatKeepsItselfAfterItsDeciderHasGoneSuspendsNobody(t *testing.T) {
	t.Parallel()
	founder := newDevice(t, "founder").found("storage")
	own := newDevice(t, "own").join(founder, "storage")
	desk, stranger := newDevice(t, "desk").join(founder, "", "--hold=false"), newDevice(t, "stranger").join(founder, "", "--hold=false")
	own.awaitUp("desk", "stranger")
	desk.awaitUp("own")
	desk.do("remove", "founder", "--shrink")
	stranger.await("the question", func(s bodyline.Status) bool { return len(s.Members) == 3 })
	desk.host.stop()
	eventually(t, "the stranger has its rights back", func() bool { return attempt(t, "", "set", "limit", "1GiB", "--dir", stranger.dir).status == 0 })
	stranger.do("remove", "desk", "--shrink")
	stranger.do("keep", "stranger")
	own.await("the answer", func(s bodyline.Status) bool { return len(s.Members) == 2 && !s.Members[1].Unconfirmed })
	own.do("remove", "stranger", "--shrink")
	own.do("keep", "own")
}

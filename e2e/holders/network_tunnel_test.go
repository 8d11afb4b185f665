package holders

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestHoldersThatOnlyDialOutElectThroughAMemberWithoutAReplica(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hub := NewDevice(t, "hub").Found("sensor,display")
	holders := map[string]*Device{}
	for _, name := range []string{"a", "b", "c"} {
		d := NewDevice(t, name)
		d.Listen = "none"
		holders[name] = d.Join(hub, "storage")
	}
	hub.Do("deploy", Sums)
	leader := hub.Await("three holders that dial out", func(s bodyline.Status) bool {
		return s.Settled && len(s.Holders) == 3 && !slices.Contains(s.Holders, "hub")
	}).Leader
	SendNumbers(t, hub.Dir, 1, 3)

	hub.Outlive(holders[leader])
	delete(holders, leader)
	next := 4
	for _, d := range holders {
		SendNumbers(t, d.Dir, next, next+2)
		next += 3
	}
	ReceiveSums(t, hub.Dir, 1, 9)
}

func TestAHostCutFromTheLeaderAloneKeepsWorking(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	leader := NewDevice(t, "leader").Found("storage,sensor")
	third := NewDevice(t, "third").Join(leader, "storage")
	cut := LabDevice(t, "cut", 0).Join(leader, "storage,display")
	leader.Do("deploy", Sums)
	cut.Await("three holders", func(s bodyline.Status) bool { return s.Settled && len(s.Holders) == 3 })
	via := func(want string) func(bodyline.Status) bool {
		return func(s bodyline.Status) bool {
			return s.Settled && slices.ContainsFunc(s.Members, func(m bodyline.MemberStatus) bool { return m.Name == "leader" && m.Up && m.Via == want })
		}
	}

	cut.Impose("cut", []string{"leader"})
	cut.Impose("deaf", []string{"leader"})
	cut.Await("a way through the third", via(third.Name))
	SendNumbers(t, cut.Dir, 1, 3)
	ReceiveSums(t, cut.Dir, 1, 3) // only this host has a display

	before := cut.Await("a settled Body", Settled).Epoch
	cut.Impose("cut", []string{})
	cut.Impose("deaf", []string{})
	cut.Await("the direct way", via(""))
	SendNumbers(t, cut.Dir, 4, 6)
	ReceiveSums(t, cut.Dir, 4, 6)
	if after := cut.Await("a settled Body", Settled); after.Epoch != before {
		t.Errorf("going back to the direct way took %d plans", after.Epoch-before)
	}
}

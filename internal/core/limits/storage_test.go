package limits

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

func TestTheLimitGoesByTheDisksThatCannotBeDoneWithout(t *testing.T) {
	v := &view.View{Holders: view.Holders{Voters: []uint64{1, 2, 3}}, Members: []view.Member{
		{ID: 1, Name: "a", ReplicaID: 1}, {ID: 2, Name: "b", ReplicaID: 2}, {ID: 3, Name: "c", ReplicaID: 3}, {ID: 4, Name: "phone"},
	}}
	for name, c := range map[string]struct {
		disks [4]Disk
		bytes int64
		by    string
	}{
		"no bounds":              {bytes: view.DefaultLimitBytes},
		"the least share":        {[4]Disk{{Share: 9 << 20}, {Share: 8 << 20}}, 5 << 20, "b"},
		"a host with no replica": {[4]Disk{3: {Share: 1}}, view.DefaultLimitBytes, ""},
		"one nearly full disk":   {[4]Disk{{Room: 1}}, passingBytes, "a"},
		"one spent disk":         {[4]Disk{{Full: true, Spent: true}}, view.DefaultLimitBytes, ""},
		"a full majority":        {[4]Disk{{Full: true}, {Full: true}}, passingBytes, "b"},
		"a spent majority":       {[4]Disk{{Spent: true}, {Spent: true}}, 0, "a"},
	} {
		for i, member := range v.Members {
			c.disks[i].Host.Member, c.disks[i].ReplicaID = member.ID, member.ReplicaID
		}
		s := Storage{Disks: c.disks[:]}
		if got := s.leastLimit(v); got.bytes != c.bytes || got.by != c.by {
			t.Errorf("%s: the limit is %+v, not %d by %q", name, got, c.bytes, c.by)
		}
	}
}

func TestAGrowingBodyRefusesInputsAndThenMarksItsSize(t *testing.T) {
	saved := coretest.LedgerWithValues(t, 4000, 4000)
	speculative, stored := ledger.NewSpeculative(saved, 1), saved.StoredBytes()
	var s Storage
	for _, c := range []struct {
		limit                   int64
		blocked, overfull, logs bool
	}{{limit: stored + 1}, {limit: stored, blocked: true}, {stored / 2, true, true, true}, {stored / 3, true, true, false}, {limit: 2 * stored, logs: true}} {
		saved.View.Settings.LimitBytes = c.limit
		if !s.Outdated(saved.View) {
			t.Errorf("%+v: the new limit is not noticed", c)
		}
		s.Measure(saved)
		verdict := s.Decide(saved, speculative, 0)
		if (s.Blocked["in"] != "") != c.blocked || (verdict.Recheck > 0) != c.blocked || s.overflow.marks.Program.IsZero() == c.overfull || (verdict.Marks != nil) != c.logs || s.Room() <= 0 {
			t.Errorf("%+v: the verdict is %+v, from %+v", c, verdict, s)
		}
		if verdict.Marks != nil {
			speculative.Overflow = *verdict.Marks
		}
	}
}

func TestTheBodyIsMeasuredAgainOnlyOnceItCouldBeFull(t *testing.T) {
	saved := coretest.LedgerWithValues(t)
	saved.View.Settings.LimitBytes = 1 << 20
	var s Storage
	s.Measure(saved)
	if s.Applied(1<<20 - 1); s.Outdated(saved.View) {
		t.Error("it is measured while it must still have room")
	}
	if s.Applied(1); !s.Outdated(saved.View) {
		t.Error("it is not measured though it may be full")
	}
}

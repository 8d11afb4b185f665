package holders

import (
	"slices"
	"testing"
)

func TestABlindHolderIsNotSeatedBesideOneThatMayLackSegments(t *testing.T) {
	for name, c := range map[string]struct {
		adjust func(*Facts)
		seats  bool
	}{
		"it has them":                   {func(*Facts) {}, true},
		"it lacks them":                 {func(f *Facts) { f.Hosts[1].Holdings.LacksSegments = true }, false},
		"a snapshot is on its way":      {func(f *Facts) { f.Progress[1].Match, f.Progress[1].Flowing = 5, false }, false},
		"it is away":                    {func(f *Facts) { f.lose(2) }, false},
		"it is away, but nothing waits": {func(f *Facts) { f.lose(2); f.UsesBlobs = false }, true},
	} {
		var s Steward
		f := household(4)
		f.UsesBlobs, f.View.Members[2].Retiring, f.View.Members[3].Remote, f.View.Members[3].Blind = true, true, true, true
		c.adjust(f)
		if change, _ := s.decide(f); c.seats != (change != nil && slices.Contains(change.Holders.Voters, 4)) {
			t.Errorf("%s: the change is %+v", name, change)
		}
	}
}

func TestAHolderDoesNotGiveWayToABlindOneWhileAnotherFetchesSegments(t *testing.T) {
	var s Steward
	f := household(4)
	f.UsesBlobs, f.View.Members[3].Remote, f.View.Members[3].Blind = true, true, true
	f.View.Holders.Voters, f.View.Holders.Outgoing, f.View.Holders.Learners = []uint64{1, 2, 4}, []uint64{1, 2, 3}, nil
	for i := range f.Hosts {
		f.Hosts[i].Holdings.Height = f.SavedHeight
	}
	fetching := &f.Hosts[1].Holdings
	fetching.LacksSegments, fetching.LacksSince = true, 1
	if change, _ := s.decide(f); change != nil {
		t.Fatalf("during the fetch, the change is %+v", change)
	}
	fetching.LacksSegments, fetching.LacksSince = false, 0
	if change, _ := s.decide(f); change == nil || len(change.Holders.Outgoing) > 0 {
		t.Errorf("after it, the change is %+v", change)
	}
}

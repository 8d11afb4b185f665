package holders

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// bar suspends members on the word of the first.
func (f *Facts) bar(ids ...view.MemberID) *Facts {
	f.View.Plan.Hosts = []view.Host{{Member: 1}}
	for _, id := range ids {
		f.View.Member(id).Unconfirmed, f.View.Member(id).Decider = true, 1
	}
	return f
}

// journal/bugs/members-outlive-their-inviter.md
func TestABarredMemberHasTheLogOnlyIfTheHoldersNeedIt(t *testing.T) {
	retiring, lost, alone := household(4).bar(4), household(4).bar(4), household(3).bar(1)
	retiring.View.Member(3).Retiring = true
	lost.lose(3)
	alone.View.Holders, alone.View.Plan.Hosts = view.Holders{Voters: []uint64{1}}, []view.Host{{Member: 2}}
	alone.View.Members = alone.View.Members[:2]
	alone.View.Members[1].Offers, alone.View.Members[1].ReplicaID = nil, 0
	alone.Hosts, alone.Progress = alone.Hosts[:2], alone.Progress[:1]
	for name, c := range map[string]struct {
		facts *Facts
		wants []view.MemberID
	}{
		"a standby":                           {household(4).bar(4), []view.MemberID{1, 2, 3}},
		"a standby while a holder is away":    {lost, []view.MemberID{1, 2, 3}},
		"the heir of a retiring holder":       {retiring, []view.MemberID{1, 2, 4}},
		"a holder that a standby can replace": {household(4).bar(3), []view.MemberID{1, 2, 4}},
		"a holder that none can":              {household(4).bar(3, 4), []view.MemberID{1, 2, 3}},
		"the only holder, beside a phone":     {alone, []view.MemberID{1}},
	} {
		var s Steward
		s.Review(c.facts)
		c.facts.Now += timing.ShrinkAfter
		s.Review(c.facts)
		var wanted []view.MemberID
		for _, m := range c.facts.View.Members {
			if s.Wants(&m) {
				wanted = append(wanted, m.ID)
			}
		}
		if !slices.Equal(wanted, c.wants) {
			t.Errorf("%s: %v are to have the log, not %v", name, wanted, c.wants)
		}
	}
}

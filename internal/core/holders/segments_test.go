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

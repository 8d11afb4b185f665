package holders

import (
	"slices"
	"testing"
)

func TestARemoteHolderSlowsTheLoadOnlyIfTheHomeNeedsIt(t *testing.T) {
	for name, c := range map[string]struct {
		remote       bool
		lost         uint64
		behind, want []uint64
	}{
		"a holder at home is behind":               {behind: []uint64{3}, want: []uint64{3}},
		"the remote holder is behind":              {remote: true, behind: []uint64{3}},
		"it is behind, and one at home is lost":    {remote: true, lost: 2, behind: []uint64{3}, want: []uint64{3}},
		"it is behind, and so is a holder at home": {remote: true, behind: []uint64{2, 3}, want: []uint64{2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			var s Steward
			f := household(3)
			f.View.Members[2].Remote = c.remote
			f.lose(c.lost)
			for _, id := range c.behind {
				f.Progress[id-1].Match = 0
			}
			s.Review(f)
			if got := s.Chasers(f); !slices.Equal(got, c.want) {
				t.Errorf("the load yields to %v, not to %v", got, c.want)
			}
		})
	}
}

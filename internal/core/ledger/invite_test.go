package ledger

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

func TestAnInviteKeepsItsLengthWhateverTheClocksDo(t *testing.T) {
	const made, minute, hour = int64(1000 * time.Hour), int64(time.Minute), int64(time.Hour)
	for name, c := range map[string]struct {
		since []Retiming
		now   int64
		good  bool
	}{
		"within it, after a step back":    {[]Retiming{{By: -2 * hour}}, made - 2*hour + minute, true},
		"past it, after a step back":      {[]Retiming{{By: -2 * hour}}, made - hour, false},
		"within it, after a step forward": {[]Retiming{{By: 2 * hour}}, made + 2*hour + minute, true},
		"after a short outage":            {[]Retiming{{Fresh: true, Gap: minute}}, made + minute, true},
		"after a long outage":             {[]Retiming{{Fresh: true, Gap: hour}}, made + hour, false},
		"with no calendar since":          {[]Retiming{{Fresh: true, Gap: 1, Unset: true}}, made + 1, false},
		"once they show it short":         {[]Retiming{{Fresh: true, Gap: 1, Unset: true}, {By: minute}}, made + minute, true},
		"once they insist on an old date": {[]Retiming{{Fresh: true, Gap: 1, Unset: true}, {By: -hour}}, made - hour, false},
	} {
		view := &View{Invites: []Invite{{Secret: ident.Hash{1}, Expires: made + 10*minute, Epoch: 2}}}
		view.Clock = view.Clock.After(&Plan{Epoch: 1, Retiming: &Retiming{Fresh: true, Gap: 1}})
		for i, retiming := range c.since {
			view.Clock = view.Clock.After(&Plan{Epoch: uint64(3 + i), Retiming: &retiming})
		}
		if rejection := view.join(&Join{Secret: ident.Hash{1}, Member: Member{Name: "late"}}, c.now); (rejection == nil) != c.good {
			t.Errorf("%s: the join got %v", name, rejection)
		}
	}
}

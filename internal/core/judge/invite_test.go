package judge

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

func TestAnInviteKeepsItsLengthWhateverTheClocksDo(t *testing.T) {
	const made, minute, hour = int64(1000 * time.Hour), int64(time.Minute), int64(time.Hour)
	for name, c := range map[string]struct {
		since []view.Retiming
		now   int64
		good  bool
	}{
		"within it, after a step back":    {[]view.Retiming{{By: -2 * hour}}, made - 2*hour + minute, true},
		"past it, after a step back":      {[]view.Retiming{{By: -2 * hour}}, made - hour, false},
		"within it, after a step forward": {[]view.Retiming{{By: 2 * hour}}, made + 2*hour + minute, true},
		"after a short outage":            {[]view.Retiming{{Fresh: true, Gap: minute}}, made + minute, true},
		"after a long outage":             {[]view.Retiming{{Fresh: true, Gap: hour}}, made + hour, false},
		"with no calendar since":          {[]view.Retiming{{Fresh: true, Gap: 1, Unset: true}}, made + 1, false},
		"once they show it short":         {[]view.Retiming{{Fresh: true, Gap: 1, Unset: true}, {By: minute}}, made + minute, true},
		"once they insist on an old date": {[]view.Retiming{{Fresh: true, Gap: 1, Unset: true}, {By: -hour}}, made - hour, false},
	} {
		v := &view.View{Invites: []view.Invite{{Secret: ident.Hash{1}, Expires: made + 10*minute, Epoch: 2}}}
		v.Clock = v.Clock.After(&view.Plan{Epoch: 1, Retiming: &view.Retiming{Fresh: true, Gap: 1}})
		for i, retiming := range c.since {
			v.Clock = v.Clock.After(&view.Plan{Epoch: uint64(3 + i), Retiming: &retiming})
		}
		if rejection := applyJoin(v, &record.Join{Secret: ident.Hash{1}, Member: view.Member{Name: "late"}}, c.now); (rejection == nil) != c.good {
			t.Errorf("%s: the join got %v", name, rejection)
		}
	}
}

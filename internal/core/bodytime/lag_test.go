package bodytime

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

func TestARestartOfAllDoesNotMakeUpForASetback(t *testing.T) {
	for name, c := range map[string]struct {
		setbacks int
		outages  []time.Duration
	}{
		"no time off":         {1, []time.Duration{0}},
		"an hour off":         {3, []time.Duration{time.Hour}},
		"two outages":         {2, []time.Duration{0, time.Hour}},
		"enough for a step":   {6, []time.Duration{time.Hour}},
		"more after the step": {8, []time.Duration{time.Hour}},
	} {
		b := &boards{log: ledger.NewSpeculative(&ledger.Ledger{Metadata: judge.Metadata{View: &view.View{Members: make([]view.Member, 2)}}}, 1)}
		b.boot(time.Duration(earliestWall)+time.Hour, true)
		for range c.setbacks {
			b.earliest -= timing.QuickTrip // as a leader does that has the time only from an earlier one
			b.run(time.Hour)
			b.plan(b.term)
		}
		at, epoch, off := b.log.Time, b.log.View.Plan.Epoch, time.Duration(0)
		for _, outage := range c.outages {
			b.boot(outage, true)
			off += outage
		}
		if age := time.Duration(b.log.Time - b.log.View.Clock.Corrected(at, epoch)).Round(time.Millisecond); age != max(0, off-timing.OutageMargin) {
			t.Errorf("%s: in %v, a stamp has aged by %v", name, off, age)
		}
	}
}

package broker

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// See journal/bugs/two-cold-starts-age-timers.md.
func TestOnlyAnOutputsQueuedMessageExpiresAtAnOutageOfDoubtfulLength(t *testing.T) {
	const off = int64(48 * time.Hour)
	for now, plans := range map[int64][]view.Retiming{
		off: {{Fresh: true, Gap: 1, Soon: true}, {By: off}},
		1:   {{Fresh: true, Gap: 1, Unsynced: true}},
	} {
		b := &Broker{facts: Facts{View: new(view.View), Time: now}}
		for n, retiming := range plans {
			b.facts.View.Clock = b.facts.View.Clock.After(&view.Plan{Epoch: uint64(2 + n), Retiming: &retiming})
		}
		for _, commanded := range []bool{false, true} {
			if got := b.expired(&item{expires: view.Noted{At: int64(time.Hour), Epoch: 1}, commanded: commanded}); got != commanded {
				t.Errorf("after %+v, expired is %v where commanded is %v", plans, got, commanded)
			}
		}
	}
}

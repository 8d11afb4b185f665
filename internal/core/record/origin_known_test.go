package record

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/outages-reorder-paths.md.
func TestACopyThatAnEarlierReleaseSavedKeepsItsPlaceThroughTheNextOutage(t *testing.T) {
	if known.Bug(t, "the copy has moved") {
		return
	}
	outage := &view.Retiming{Fresh: true, Gap: int64(time.Minute), Margin: int64(time.Second)}
	clock := view.Clock{}.After(&view.Plan{Epoch: 1, Retiming: &view.Retiming{Fresh: true, Gap: 1}})
	original := Origin{Time: int64(time.Hour), Now: int64(time.Hour), Seq: 1}
	clock = clock.After(&view.Plan{Epoch: 2, Retiming: outage})
	copied := original.Corrected(&clock, 1)
	copied.Carried = Carried{} // which that release did not have
	clock = clock.After(&view.Plan{Epoch: 3, Retiming: outage})
	if original, copied = original.Corrected(&clock, 1), copied.Corrected(&clock, 2); copied.Compare(&original) != 0 {
		t.Errorf("the copy has moved %v from its original", time.Duration(copied.Time-original.Time))
	}
}

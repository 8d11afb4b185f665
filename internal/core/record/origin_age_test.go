package record

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// See journal/bugs/expiry-forgets-outage-behind-a-map.md.

const shutdown = int64(24 * time.Hour)

// hiddenOutage gives the clock of boards that start with the time of their shutdown, and that once they learn of three hours more.
func hiddenOutage() (started, set view.Clock) {
	first := view.Clock{}.After(&view.Plan{Epoch: 1, Retiming: &view.Retiming{Fresh: true, Gap: 1}})
	started = first.After(&view.Plan{Epoch: 2, Retiming: &view.Retiming{Fresh: true, Gap: int64(2 * time.Second), Margin: int64(time.Second)}})
	return started, started.After(&view.Plan{Epoch: 3, Retiming: &view.Retiming{By: int64(3 * time.Hour), Joins: true}})
}

func wantBornAtShutdown(t *testing.T, o Origin, clock *view.Clock, epoch uint64) {
	t.Helper()
	if at, _ := o.EarliestBorn(clock, epoch); at != shutdown {
		t.Errorf("saved in epoch %d, it seems %v younger than it is", epoch, time.Duration(at-shutdown))
	}
}

func TestACopyAgesThroughAnOutageThatShowsOnlyLater(t *testing.T) {
	started, set := hiddenOutage()
	original := Origin{Time: shutdown, Now: shutdown}
	for _, o := range []Origin{original, original.Refined(1), original.Behind(&Origin{Time: shutdown + 1000, Seq: 1})} {
		copied := o.Corrected(&started, 1)
		wantBornAtShutdown(t, o, &set, 1)
		wantBornAtShutdown(t, copied, &set, 2)
		wantBornAtShutdown(t, copied.Corrected(&set, 2), &set, 3)
	}
}

// An answer, or a value that a newer one has overtaken, has a turn after the outage and an age from before it.
func TestAValueWithALaterTurnAgesThroughAnOutageThatShowsOnlyLater(t *testing.T) {
	started, set := hiddenOutage()
	old := Origin{Time: shutdown, Now: shutdown}.Corrected(&started, 1)
	behind := old.Behind(&Origin{Time: shutdown + int64(5*time.Second), Seq: 1})
	wantBornAtShutdown(t, behind, &set, 2)
	wantBornAtShutdown(t, behind.Corrected(&set, 2).Coarse(), &set, 3)
	if read := ReadOrigin(new(wire.NewReader(behind.Append(nil)))); read != behind {
		t.Errorf("%+v is read as %+v", behind, read)
	}
}

package bodytime

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

func TestARestartOfAllDoesNotMakeUpForASetback(t *testing.T) {
	if known.Bug(t, "has aged by 400ms") {
		return
	}
	b := &boards{log: ledger.NewSpeculative(&ledger.Ledger{Metadata: ledger.Metadata{View: &ledger.View{Members: make([]ledger.Member, 2)}}}, 1)}
	b.boot(time.Duration(earliestWall)+time.Hour, true)
	b.earliest -= timing.QuickTrip // as a leader does that has the time only from an earlier one
	b.run(time.Hour)
	b.plan(b.term)
	at, epoch := b.log.Time, b.log.View.Plan.Epoch
	b.boot(0, true)
	if age := time.Duration(b.log.Time - b.log.View.Clock.Corrected(at, epoch)).Round(time.Millisecond); age != 0 {
		t.Errorf("in no time, a stamp has aged by %v", age)
	}
}

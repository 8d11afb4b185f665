package bodytime

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// datedEnv has a calendar that shows this long after 1970.
type datedEnv struct {
	local.Env
	calendar time.Duration
}

func (e datedEnv) Wall() time.Time { return time.Unix(0, int64(e.calendar)) }

// journal/bugs/small-step-early-timer.md
func TestARestartOfAllDoesNotCountASmallStepOfTheCalendars(t *testing.T) {
	if known.Bug(t, "has aged by 1.5s") {
		return
	}
	b := &boards{log: ledger.NewSpeculative(&ledger.Ledger{Metadata: ledger.Metadata{View: &ledger.View{Members: make([]ledger.Member, 2)}}}, 1)}
	b.boot(time.Duration(earliestWall)+time.Hour, true)
	b.run(time.Hour)
	stepped := b.calendar + 1500*time.Millisecond
	b.member.Env = datedEnv{b.member.Env, stepped}
	if b.WatchWall() {
		b.sync(0)
	}
	at, epoch := b.log.Time, b.log.View.Plan.Epoch
	b.calendar = stepped
	b.boot(0, true)
	if age := time.Duration(b.log.Time - b.log.View.Clock.Corrected(at, epoch)).Round(time.Millisecond); age != 0 {
		t.Errorf("in no time, a stamp has aged by %v", age)
	}
}

package bodytime

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// runningBoards have run for an hour.
func runningBoards(unserved, synced bool) *boards {
	b := &boards{unserved: unserved, log: ledger.NewSpeculative(&ledger.Ledger{Metadata: judge.Metadata{View: &view.View{Members: make([]view.Member, 2)}}}, 1)}
	b.boot(time.Duration(earliestWall)+time.Hour, synced)
	b.run(time.Hour)
	return b
}

// The boards restore the time of their shutdown. On machines that are not known to do so, the leader refuses the invite.
func TestAnInviteEndsAtAnOutageThatNoCalendarMeasured(t *testing.T) {
	b := runningBoards(false, false)
	invite := view.Invite{Expires: b.log.Time + int64(10*time.Minute), Epoch: b.log.View.Plan.Epoch}
	b.boot(0, false)
	if left := time.Duration(b.log.View.EndOf(invite) - b.log.Time); left > 0 {
		t.Errorf("however long the power was off, the invite has %v left", left)
	}
}

// An action's expiry goes by this age. See journal/bugs/small-step-early-timer.md.
func TestARestartOfAllAgesAValueByItsWholeLength(t *testing.T) {
	const off = 10 * time.Second
	b := runningBoards(false, true)
	before := view.Noted{At: b.log.Time, Epoch: b.log.View.Plan.Epoch}
	b.boot(off, true)
	clock := &b.log.View.Clock
	for name, birth := range map[string]view.Noted{"a value": before, "the value of a wait": record.Lateness{}.Spanning(clock, before).Birth(before).Noted} {
		born, _ := clock.Earliest(birth)
		if age := time.Duration(b.log.Time - born).Round(time.Millisecond); age < off {
			t.Errorf("in %v, %s has aged by %v", off, name, age)
		}
	}
}

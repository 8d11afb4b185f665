package leader

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// A runner makes no step of values for a paused component, and none of the usual kind for bulk.
func TestARunnerThatMakesNoStepHoldsUpOnlyOneEntry(t *testing.T) {
	l := solo(t)
	silent := &downlink{fed: true}
	l.downlinks = append(l.downlinks, silent)
	waits := func() bool {
		_, _ = l.append(l.tip.Encode(ledger.Command{Barrier: &struct{}{}}), waiter{link: silent})
		l.ProposeIfRipe()
		return len(l.entry) > 0
	}
	if !waits() {
		t.Fatal("the first entry did not wait for the step")
	}
	l.member.Now += timing.HoldTime
	if l.ProposeIfRipe(); waits() {
		t.Error("the next entry waits too")
	}
}

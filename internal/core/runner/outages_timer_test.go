package runner

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/timer-between-two-outages.md.
func TestATimerThatFiredBetweenTwoOutagesKeepsItsPlace(t *testing.T) {
	t.Parallel()
	fireBetweenTwoOutages(t, "panel")
}

func TestATimerThatWasSetBetweenTwoOutagesKeepsItsPlace(t *testing.T) {
	if t.Parallel(); known.Bug(t, "panel has 1 -1 2 3 100 -2 -3") {
		return
	}
	fireBetweenTwoOutages(t, "it", "panel")
}

// fireBetweenTwoOutages has some blocks away from before the value that sets the timer.
func fireBetweenTwoOutages(t *testing.T, away ...string) {
	const tenth = int64(100 * time.Millisecond)
	o := newOwner(t, doorRoundADelay+`output "panel" { from = [door, it] }`)
	o.retime(view.Retiming{Fresh: true, Gap: 1})
	o.without(away...)
	o.tellLater("door", "1")
	due := o.now + int64(10*time.Second)
	o.without("it", "panel")
	o.live(due + tenth/2)
	o.tellLater("door", "2", "3")
	o.retime(view.Retiming{Fresh: true, Gap: 2 * tenth, Margin: 6 * tenth})
	o.without("panel")
	o.retime(view.Retiming{Fresh: true, Gap: 20 * tenth, Margin: 6 * tenth})
	o.without()
	o.shows("panel", "1 -1 100 2 -2 3 -3")
}

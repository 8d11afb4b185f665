package sim

import (
	"fmt"
	"time"
)

// Outage is the time from a value that was sent after a disturbance until its output flowed again.
// The next disturbance may cut it short. Their tail shows a weakness long before a seed fails by it.
type Outage struct {
	Lasted, Began time.Duration
	// Neighbour is set if the Body was not the one that the story is about.
	Neighbour bool
}

func (o Outage) String() string {
	text := fmt.Sprintf("%v after the disturbance at %.3fs", o.Lasted.Round(ms), o.Began.Seconds())
	if o.Neighbour {
		return text + " in another Body"
	}
	return text
}

// Longest returns the run's longest recovery, or zero if it had none.
func (r Result) Longest() (longest Outage) {
	for _, o := range r.Recoveries {
		if o.Lasted > longest.Lasted {
			longest = o
		}
	}
	return longest
}

// timeRecovery notes how long the present recovery has lasted, as it is about to be replaced.
func (w *world) timeRecovery() {
	began := w.disturbed
	if w.disturbed = w.now; w.recovery == nil || w.outsidePromises {
		return
	}
	if lasted := w.recovery.Lasted(w.now); lasted > 0 {
		run := w
		if w.main != nil {
			run = w.main
		}
		run.result.Recoveries = append(run.result.Recoveries, Outage{lasted, began, w.main != nil})
		if missed, _ := w.recovery.Missed(); missed {
			w.missed.Late = max(w.missed.Late, lasted)
		}
	}
}

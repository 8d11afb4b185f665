package sim

import (
	"time"

	"github.com/hearthnet/bodyline/internal/lab/history"
)

// lateness keeps a Body's late recoveries apart from its other failures, which they must not hide.
type lateness struct {
	firstMiss   string
	longestMiss time.Duration
}

// awaitUnderLoad stops the senders if something takes too long. It is then late if that helps, and otherwise stuck.
func (w *world) awaitUnderLoad(what string, done func() bool) {
	began := w.now
	for !done() {
		if w.now > began+settleLimit {
			draining := w.draining
			w.draining = true
			w.review()
			w.await(what, settleLimit, done)
			w.noteLateness(history.Violation{Rule: history.SlowRecovery, Detail: "the load had to stop for " + what})
			w.draining, w.longestMiss = draining, max(w.longestMiss, w.now-began)
			w.review()
			return
		}
		w.wait(50 * ms)
	}
}

func (w *world) noteLateness(violation history.Violation) {
	if w.firstMiss == "" {
		w.firstMiss = violation.String()
		w.trace("LATE", w.firstMiss)
	}
}

// overdue reports whether the present recovery is late, and not over.
func (w *world) overdue() bool {
	if w.recovery == nil || w.outsidePromises {
		return false
	}
	missed, _ := w.recovery.Missed()
	_, over := w.recovery.Took()
	return missed && !over
}

func (w *world) requireProgress() {
	if !w.overdue() {
		return
	}
	if _, progressAt := w.recovery.Missed(); w.now > progressAt+settleLimit {
		w.fail("stuck: outputs that are late have delivered nothing for %v", settleLimit)
	}
}

// reportLateness ends a run.
func (w *world) reportLateness() {
	if w.result.Failure != "" {
		return
	}
	for _, b := range w.bodies() {
		if b.firstMiss != "" {
			w.result.Late = max(w.result.Late, b.longestMiss, history.RecoveryLimit)
			b.fail("%s; the longest took %v", b.firstMiss, max(b.longestMiss, history.RecoveryLimit).Round(ms))
		}
	}
}

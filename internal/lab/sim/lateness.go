package sim

import (
	"fmt"
	"time"
)

// The allowances grow with a backlog or a copy, and so would grow with a bug that makes those longer. These cap them.
// journal/bugs/late-recoveries.md has the most that each was seen to need.
const (
	longestWay      = 30 * time.Second
	longestCopyWait = 20 * time.Second
	longestSlowing  = 2 * time.Minute
	longestActing   = 4 * time.Minute
)

// Miss measures the ways in which a run was too slow. Tests bound each apart, so that an excuse for one covers no other.
type Miss struct {
	// Late is the longest of the recoveries that broke their limit.
	Late time.Duration
	// Unsettled is the longest that a Body took to settle, where it did so only once the load had stopped.
	Unsettled time.Duration
	// Unsaved is the percentage of a steady load that was not saved, where that was more than its story allows.
	Unsaved int
}

// worst gives the larger of each measure.
func (m Miss) worst(other Miss) Miss {
	return Miss{max(m.Late, other.Late), max(m.Unsettled, other.Unsettled), max(m.Unsaved, other.Unsaved)}
}

// lateness keeps a Body's misses apart from its other failures, which they must not hide.
type lateness struct {
	firstMiss string
	missed    Miss
	// copyAwaited is how much longer the present recovery has been given for copies of the state.
	copyAwaited time.Duration
	// relievedAt is when the senders last went at their own pace.
	relievedAt time.Duration
}

// awaitUnderLoad stops the senders if something takes too long. It is then a miss if that helps, and otherwise stuck.
func (w *world) awaitUnderLoad(what string, done func() bool) {
	began := w.now
	for !done() {
		if w.now > began+settleLimit {
			draining := w.draining
			w.draining = true
			w.review()
			w.await(what, settleLimit, done)
			w.noteMiss(fmt.Sprintf("unsettled: the load had to stop for %s, which took %v", what, (w.now-began).Round(ms)), Miss{Unsettled: w.now - began})
			w.draining = draining
			w.review()
			return
		}
		w.wait(50 * ms)
	}
}

func (w *world) noteMiss(text string, miss Miss) {
	if w.missed = w.missed.worst(miss); w.firstMiss == "" {
		w.firstMiss = text
		w.trace("LATE", text)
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
		if w.result.Miss = w.result.worst(b.missed); b.missed.Late > 0 {
			b.fail("%s; the longest recovery took %v", b.firstMiss, b.missed.Late.Round(ms))
		} else if b.firstMiss != "" {
			b.fail("%s", b.firstMiss)
		}
	}
}

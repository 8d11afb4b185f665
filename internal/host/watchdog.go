package host

import "time"

// A worker is stuck once it has been found in the same turn at stuckAfter checks in a row.
// Counting checks, not time, keeps a host that was paused from condemning its own loops.
const (
	checkEvery = 500 * time.Millisecond
	stuckAfter = 3
)

// watchWorkers takes the Bodies of a stuck worker off the roster. Heartbeats come from another
// goroutine, and would otherwise vouch for members that do nothing.
func (h *Host) watchWorkers() {
	type sighting struct {
		steps   uint64
		repeats int
	}
	last := make([]sighting, len(h.workers))
	for !within(h.ctx.Done(), checkEvery) {
		for i, w := range h.workers {
			if steps := w.steps.Load(); steps%2 == 1 && steps == last[i].steps {
				last[i].repeats++
			} else {
				last[i] = sighting{steps: steps}
			}
			if stuck := last[i].repeats >= stuckAfter; w.stuck.Swap(stuck) != stuck {
				h.relist(w, stuck)
			}
		}
	}
}

func (h *Host) relist(w *worker, stuck bool) {
	for _, b := range h.unsortedBodies() {
		l := b.life.Load()
		if b.worker != w || l == nil {
			continue
		}
		l.relist()
		if stuck {
			b.logger.Error("the member's loop is stuck, so peers are told that it is down")
		} else {
			b.logger.Info("the member's loop is turning again")
		}
	}
}

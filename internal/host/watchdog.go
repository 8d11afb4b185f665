package host

import (
	"time"

	"github.com/hearthnet/bodyline/internal/host/loop"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// A worker is stuck once stuckAfter checks in a row have found it at the same point of a turn.
// Counting checks, not time, keeps a host that was paused from condemning its own loops.
const (
	checkEvery = 500 * time.Millisecond
	stuckAfter = 3
	// A check that is this late shows that the whole process is short of CPU. The worker may only
	// be waiting for some, so from then on that turn gets starvedChecks more.
	starvation    = 40 * time.Millisecond
	starvedChecks = 5
)

// sighting is where the watchdog last found a worker.
type sighting struct {
	steps   uint64
	repeats int
	starved bool
}

// stuck notes a check that came late by the given time, and gives its verdict.
func (s *sighting) stuck(steps uint64, late time.Duration) bool {
	if steps%2 == 1 && steps == s.steps {
		s.repeats++
	} else {
		*s = sighting{steps: steps}
	}
	s.starved = s.starved || late >= starvation && s.repeats <= stuckAfter
	return s.repeats >= stuckAfter && (!s.starved || s.repeats >= stuckAfter+starvedChecks)
}

// watchWorkers takes the Bodies of a stuck worker off the roster. Heartbeats come from other
// jobs, and would otherwise vouch for members that do nothing.
func (h *Host) watchWorkers() {
	last := make([]sighting, len(h.workers))
	due := time.Now()
	echo := h.loop.NewLateJob(func() { h.pulse.echo(nonblock.Uptime()) })
	var job *loop.Job
	job = h.loop.NewJob(func() {
		if h.pulse.beat(nonblock.Uptime()) {
			echo.WakeAfter(starvation)
		}
		at := time.Now()
		for i, w := range h.workers {
			if stuck := last[i].stuck(w.steps.Load(), at.Sub(due)); w.stuck.Swap(stuck) != stuck {
				h.relist(w, stuck)
			}
		}
		// On the calendar's grid, checks share their wake-ups with heartbeats.
		wait := at.Add(checkEvery * 3 / 2).Truncate(checkEvery).Sub(at)
		due = at.Add(wait)
		job.WakeAfter(wait)
	}, nil)
	job.Wake()
}

func (h *Host) relist(w *worker, stuck bool) {
	for _, b := range h.unsortedBodies() {
		l := b.memberRun.Load()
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

package listener

import (
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/host/loop"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// vigilGap is half of what a burst of messages after a silence can count as too old. See journal/bugs/expiry-up-to-a-second-late.md.
const vigilGap = 50 * time.Millisecond

// vigil notes when the loop has run, for as long as there are connections. A process cannot tell when it was stopped in its sleep.
type vigil struct {
	job   *loop.Job
	conns atomic.Int64
	// last is the time of its last turn, and before that of the one before, both by nonblock.Uptime.
	last, before atomic.Int64
}

func newVigil(on *loop.Loop) *vigil {
	v := &vigil{}
	v.job = on.NewJob(v.turn, nil)
	return v
}

func (v *vigil) turn() {
	if v.before.Store(v.last.Swap(int64(nonblock.Uptime()))); v.conns.Load() > 0 {
		now := time.Now() // On the calendar's grid, turns share their wake-ups.
		v.job.WakeAfter(now.Add(vigilGap * 3 / 2).Truncate(vigilGap).Sub(now))
	}
}

func (v *vigil) enter() {
	if v.conns.Add(1) == 1 {
		v.job.Wake()
	}
}

func (v *vigil) leave() { v.conns.Add(-1) }

// ranAt passes over the last turn, which may have come just ahead of the readers that a stop had kept waiting.
func (v *vigil) ranAt() time.Duration { return time.Duration(v.before.Load()) }

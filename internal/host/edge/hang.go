package edge

import (
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// underWay is an action, and when it began by the Env's clock.
type underWay struct {
	seq   uint64
	began time.Duration
}

// overrun keeps actions that are merely slow out of the ledger.
const overrun = time.Second

// hindrance is the obstacle that a claim carries: the last failure, or else an action that has not ended when it should.
func (f *effect) hindrance(now time.Duration) *record.Obstacle {
	if f.obstacle != nil && !f.unheeded {
		return f.obstacle
	}
	if f.round == nil {
		return nil
	}
	if action := f.round.current.Load(); action != nil && now-action.began-overrun > f.timeout() {
		if f.suspected != action.seq { // if its device hangs, so does the probe, and the effect moves
			f.suspected = action.seq
			f.edges.suspect(f.shape.Name)
		}
		return &record.Obstacle{Seq: action.seq, Cause: "the action has begun, and has neither ended nor failed"}
	}
	return nil
}

// timeout is 0 if the effect states none.
func (f *effect) timeout() time.Duration {
	if limited, ok := f.instance.Effect.(component.Limited); ok {
		return limited.Timeout()
	}
	return 0
}

// begun is the last value on which a halted round may have acted.
func (r *round) begun() uint64 {
	last := r.tasks[len(r.tasks)-1].seq
	if action := r.current.Load(); action != nil {
		return min(last, action.seq+uint64(r.width())-1)
	}
	return last
}

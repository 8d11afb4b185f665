package runner

import (
	"time"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

// round is the working memory of one round.
type round struct {
	call call
	spread
	// arena holds the records that its calls decode and make.
	arena value.Arena
	// The windows that have changed.
	stirred []*window
	// readings is spare memory for a turn.
	readings []reading
	tally
}

// tally is how much a round has done.
type tally struct {
	calls int
	// produced is about how many bytes it has made, and passed how many of them need no writing.
	produced, passed int
	// work is in steps. The present turn lasts until turnEnd.
	work, turnEnd int
	// stinted is set once a component has used up its share of the intake.
	stinted bool
	// The clock first read began, and was last read when the work was timed.
	began time.Duration
	timed int
	late  bool
}

// leastStepBytes may be made in a round however little credit is left, so that a step is worth its cost.
const leastStepBytes = 64 << 10

// room is how many more bytes the round may make.
func (r *Runner) room() int {
	return min(min(max(r.StepCredit-r.unsavedBytes, leastStepBytes), stepBytes)+r.passed, memoryBytes) - r.produced
}

func (r *Runner) hasRoom() bool { return r.room() > 0 && !r.late }

func (r *Runner) inTurn() bool { return r.work < r.turnEnd && r.hasRoom() }

// keepTime reads the clock only after much work, since that costs as much as a cheap component.
func (r *Runner) keepTime() {
	if r.work-r.timed < quickSteps {
		return
	}
	now := r.Link.Now()
	if r.timed == 0 {
		r.began = now
	}
	r.timed, r.late = r.work, now-r.began >= roundTime
}

// tidy ends a round, once nothing in its memory is needed.
func (r *Runner) tidy() {
	r.arena.Reset()
	r.spread.tidy()
	r.call.evaluator.Forget()
	if r.tally = (tally{}); cap(r.call.scratch) > keptBufferBytes {
		r.call.scratch = nil
	}
	r.giveBack()
	r.draft = nil
}

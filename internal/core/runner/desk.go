package runner

import (
	"time"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

// desk is what one goroutine needs to give components their turns. A Runner has one of its own,
// and side desks for rounds that it spreads.
type desk struct {
	call call
	// arena holds the records of one round, from its first fed value to its end.
	arena value.Arena
	// value is scratch space for one encoded value.
	value []byte

	// The units that have changed in this round, and the windows.
	touched []*unit
	stirred []*window
	tally

	side bool
	// narrowing shifts the limits on bytes right, so that side desks share one round's room.
	narrowing uint8
	// abandoned is set when a side desk meets a call that it may not finish.
	abandoned bool
}

// tally is how much a round has done.
type tally struct {
	calls int
	// produced is about how many bytes the round has made, and passed how many of them need no writing.
	produced, passed int
	spent            time.Duration // in timed turns
}

func (d *desk) hasRoom() bool {
	return d.produced-d.passed < stepBytes>>d.narrowing && d.produced < memoryBytes>>d.narrowing && d.spent < roundTime
}

// tidy ends a round, once nothing in the arena is needed.
func (d *desk) tidy() {
	d.arena.Reset()
	d.call.evaluator.Forget()
	if d.tally = (tally{}); cap(d.value) > keptBufferBytes {
		d.value = nil
	}
}

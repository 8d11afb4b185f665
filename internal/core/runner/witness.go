package runner

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
)

// A Witness hears of a Runner's calls, in order, and of the steps that hold them. Only the simulator has one.
// Unlike a Tracer, it misses no choice of the Runner's, and changes none.
type Witness interface {
	Called(Testimony)
	// Composed follows the calls of the step's components.
	Composed(*record.Step)
}

// Testimony tells of one call, or of several for the next values of one input. Of a chain, only the head has any.
type Testimony struct {
	Component int
	// It took Count values from the Input at that position. If none, it was for a Timer, or else the component's first.
	Input, Count int
	Timer        *string
	// Skimmed, unless zero, is the number of the one value, which it took from behind others.
	Skimmed uint64
	// The call had this Origin, and saw the time Now. A chain tells only the time that its last value saw.
	Origin record.Origin
	Now    int64
	// Present is the Body's time on its host, and Paused lists the components that the leader was holding.
	Present int64
	Paused  []int
	// Margin is the Runner's.
	Margin time.Duration
}

// testify follows a call that will not be made again.
func (c *call) testify(in *inlet) {
	r := c.runner
	told := Testimony{Component: c.unit.index, Origin: c.origin, Now: c.now, Present: r.now, Paused: r.paused, Margin: r.Margin}
	if e := c.unit.errand; e != nil { // The call was chosen then.
		told.Paused = e.paused
	}
	if in != nil {
		if told.Input, told.Count = in.position(), 1; in.main != nil {
			told.Skimmed = in.cursor + 1
		}
	} else if c.ringing {
		told.Timer = new(c.timer)
	}
	r.Witness.Called(told)
}

// testifyToChain follows values that a chain has taken.
func (in *inlet) testifyToChain(count int) {
	r := in.unit.runner
	for _, told := range r.wave.told {
		told.Component, told.Input, told.Count, told.Present, told.Paused = in.unit.index, in.position(), min(told.Count, count), r.now, r.paused
		r.Witness.Called(told)
		count -= told.Count
	}
}

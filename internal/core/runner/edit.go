package runner

import (
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/briefing"
	"github.com/hearthnet/bodyline/internal/core/handover"
)

// priming gives a Runner's units their present values. They take turns with one Primer, so that each builds on what
// those before it have worked out, and the memory is that of one.
type priming struct {
	handover handover.Plan
	primer   *handover.Primer
	// primes is the unit that has the Primer, of the unprimed that have yet to finish with it.
	primes   *unit
	unprimed int
}

func (r *Runner) newPrimer() *handover.Primer {
	clock := r.Clock // since a Primer may work apart from the loop
	return &handover.Primer{
		Plan: r.handover, Components: r.graph.Components, Instances: r.Instances, Earlier: r.Earlier,
		TimeOf: func(at int64, epoch uint64) time.Time { return time.Unix(0, clock.Corrected(at, epoch)) },
	}
}

// takePrimer reports whether the unit may leave. Otherwise it is woken once it may.
func (u *unit) takePrimer() bool {
	r := u.runner
	switch {
	case !u.unprimed:
		return true
	case r.primes != nil:
		u.block()
		return false
	case r.primer == nil:
		r.primer = r.newPrimer()
	}
	r.primes = u
	return true
}

// returnPrimer follows an errand. One that was given up may still be using the Primer, and one that failed may have left it half way.
func (u *unit) returnPrimer(e *errand) {
	if r := u.runner; r.primes == u {
		if r.primes = nil; e.abandoned || e.cramped || len(e.results) > 0 && e.results[0].err != nil {
			r.primer = nil
		}
		r.unblock()
	}
}

// inherit prepares a unit to read state in earlier layouts, and to be primed.
func (u *unit) inherit(left briefing.Inheritance) (err error) {
	if u.turns = u.runner.newPrimer().Turns(u.index, u.version); len(u.turns) > 0 {
		u.yielding = u.yields(left.Behind[u.index])
		if u.spent = u.yielding || u.begun && u.isPairer(); !u.yielding {
			u.unprimed, u.begun = true, false
		}
		if part := left.Plan[u.index]; part.LacksTimers() && part.Version == u.version {
			u.untimed = &untimed{holding: part.Holding, from: part.Holding.Prefix}
		}
		u.runner.unprimed++
	}
	if earlier := left.Layouts[u.index]; earlier != nil && u.instance.State != nil {
		u.layout = len(earlier)
		u.converter, err = handover.NewConverter(earlier, u.instance.State)
	}
	return err
}

func (u *unit) isPairer() bool { return len(u.runner.graph.Components[u.index].Variables()) > 0 }

// firstCall returns a component's first call after an edit. Present values are part of it, so they
// are given exactly once, and before any later value.
func (u *unit) firstCall() func(component.Context) error {
	if u.untimed != nil {
		return u.timePage()
	}
	var primer *handover.Primer
	if u.unprimed {
		primer = u.runner.primer
	}
	turn, act, settled, signed, spent := u.place, !u.passive, u.settledInputs(), u.signed, u.spent && u.unprimed
	return func(ctx component.Context) error {
		if signed {
			handover.UnsignZero(ctx, u.instance)
		}
		if primer != nil {
			if err := primer.Take(ctx, u.index, turn, act, settled...); err != nil {
				return err
			}
		}
		if beginner, begins := u.instance.Processor.(component.Beginner); begins && !spent {
			return beginner.Begin(ctx)
		}
		return nil
	}
}

// hasFirstCall reports whether there is anything to do before the unit counts as begun.
func (u *unit) hasFirstCall() bool {
	_, begins := u.instance.Processor.(component.Beginner)
	return begins || u.unprimed || u.signed
}

func (u *unit) begin() {
	first := u.firstCall()
	u.beginWith(func(c *call) error { return guard(func() error { return first(c) }) })
}

// beginWith makes the first call, and returns false if it must be made again.
func (u *unit) beginWith(first func(*call) error) bool {
	c := u.runner.call.open(u, new(u.beginning()))
	err := first(c)
	acted := len(c.emitted) > 0 || len(c.cells) > 0 && len(u.instance.Slots) == 0
	_, begins := u.instance.Processor.(component.Beginner)
	waits := begins && u.version == 0 && len(c.timers) > 0
	if !c.close(err, nil, nil) {
		u.fetch()
		return false
	}
	if u.untimed != nil {
		u.untimed.page = nil
		return true
	}
	if (u.unprimed && acted || waits) && !u.prepares() && err == nil && !u.live { // values that entered earlier may follow
		u.clock, u.floor = c.origin.Now, c.origin.Now
	}
	u.paid = u.paid || u.unprimed && !u.passive
	if u.signed = false; err != nil && u.unprimed && !u.passive {
		u.passive = true
		return true
	}
	if u.begun = true; u.unprimed {
		u.endTurn()
	} else if u.yielding {
		u.takePlace()
	}
	return true
}

package runner

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// inheritance is what earlier programs have left for one host's components.
type inheritance struct {
	Plan    handover.Plan             `json:"plan,omitempty"`
	Layouts map[int][]handover.Layout `json:"layouts,omitempty"`
	// Behind marks those that are due present values while other values wait for them, or further up.
	Behind map[int]bool `json:"behind,omitempty"`
}

func appendInheritance(dst []byte, saved *ledger.Ledger, placed *view.Plan, host view.Host) []byte {
	left, plan := inheritance{Layouts: map[int][]handover.Layout{}}, saved.Handover()
	var due []int
	for c := range saved.Graph.Nodes {
		if on, _ := placed.HostOf(c); on != host {
			continue
		}
		if plan.Due(c, saved.Accounts[c].Version) {
			due = append(due, c)
		}
		if earlier := saved.Layouts(c); earlier != nil {
			left.Layouts[c] = earlier
		}
	}
	if len(due) > 0 {
		left.Plan, left.Behind = plan.For(due), map[int]bool{}
		behind := saved.Behind()
		for _, c := range due {
			left.Behind[c] = behind[c]
		}
	} else if len(left.Layouts) == 0 {
		return wire.AppendBytes(dst, "")
	}
	return wire.AppendBytes(dst, wire.MustJSON(left))
}

// Presents returns the stored forms of the present values in a start, and a function that makes the start anew with them as they then are.
func Presents(start []byte) (stored []*[]byte, rewrite func() []byte) {
	in := wire.NewReader(start)
	index := in.Uint()
	left, _ := readInheritance(&in) // New reports it
	for _, c := range slices.Sorted(maps.Keys(left.Plan)) {
		for i := range left.Plan[c].States {
			stored = append(stored, &left.Plan[c].States[i])
		}
	}
	return stored, func() []byte {
		if len(stored) == 0 {
			return start
		}
		return append(wire.AppendBytes(wire.AppendUints(nil, index), wire.MustJSON(left)), in.Rest()...)
	}
}

// EarlierPrograms returns the encoded programs that Config.Earlier must have for a start, once its Presents are whole.
func EarlierPrograms(start []byte) map[int][]byte {
	in := wire.NewReader(start)
	in.Uint()
	left, _ := readInheritance(&in) // New reports it
	return left.Plan.Programs()
}

func readInheritance(in *wire.Reader) (left inheritance, err error) {
	if text := in.Bytes(); len(text) > 0 {
		err = json.Unmarshal(text, &left)
	}
	return left, err
}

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
	return &handover.Primer{Plan: r.handover, Components: r.graph.Components, Instances: r.Instances, Earlier: r.Earlier}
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
func (u *unit) inherit(left inheritance) (err error) {
	if left.Plan.Due(u.index, u.version) {
		if u.yielding = u.yields(left.Behind[u.index]); !u.yielding {
			u.unprimed, u.begun = true, false
		}
		if part := left.Plan[u.index]; part.LacksTimers() {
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
	act, settled, signed := !u.passive, u.settledInputs(), u.signed
	return func(ctx component.Context) error {
		if signed {
			unsignZero(ctx, u.instance)
		}
		if primer != nil {
			if err := primer.Prime(ctx, u.index, act, settled...); err != nil {
				return err
			}
		}
		if beginner, begins := u.instance.Processor.(component.Beginner); begins {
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
	if (u.unprimed && acted || waits) && err == nil && !u.live { // values that entered earlier may follow
		u.clock, u.floor = c.origin.Now, c.origin.Now
	}
	if u.signed = false; err != nil && u.unprimed && !u.passive {
		u.passive = true
		return true
	}
	if r := u.runner; u.unprimed {
		if r.unprimed--; r.unprimed == 0 {
			r.priming = priming{}
		}
	}
	u.begun, u.unprimed = true, false
	return true
}

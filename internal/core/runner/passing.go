package runner

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/stall"
	"github.com/hearthnet/bodyline/internal/core/version"
)

// Where paths meet, the first value on a connection tells that nothing earlier is behind it. One that has overtaken a stuck
// value at an open join cannot tell that. So it is marked as passing, and is taken before all that the meeting has to sort.
// See journal/bugs/join-and-bypass-swap.md.

// passingSince is the first language whose hosts all know that mark.
const passingSince version.Number = 5

// noteOvertaking has open joins mark their loose values while any component from there on may have to wait.
func (r *Runner) noteOvertaking(stops stall.Stops) {
	kin := stops.HeldKin()
	// What a guarded join emits must wait for a pause further on too, and a marked value would not.
	heldUp := map[bool][]bool{false: r.leadingTo(stops.Owed(), kin), true: r.leadingTo(stops.Unguarded(), kin)}
	for c, u := range r.units {
		if u != nil {
			u.mayOvertake = heldUp[u.guarded] != nil && heldUp[u.guarded][c] && r.graph.Bypass(c).Open && r.graph.Language >= passingSince
		}
	}
}

// leadingTo adds further components to those that are marked, and then all in front of any. It returns nil if there are none.
func (r *Runner) leadingTo(marked []bool, further []int) []bool {
	for _, c := range further {
		if marked == nil {
			marked = make([]bool, len(r.units))
		}
		marked[c] = true
	}
	for c := range slices.Backward(marked) {
		for from := range r.graph.Before(c) {
			marked[from] = marked[from] || marked[c]
		}
	}
	return marked
}

// freedom is only for the inlet of a mixed unit.
func (in *inlet) freedom() shape.Freedom {
	g, c := in.unit.runner.graph, in.unit.index
	return g.Bypass(c).Inputs[in.edge-g.Nodes[c].In]
}

// overtakes reports whether what the inlet's next value leads to must be marked.
func (in *inlet) overtakes() bool {
	return in.unit.marks() && in.freedom() != shape.Bound || in.main != nil && in.unit.fine
}

// marks reports whether what the unit takes next may be ahead of an earlier value that is on its way to a meeting.
func (u *unit) marks() bool { return u.mixed && u.fine && (u.overtakes || u.hasPassing()) }

func (u *unit) hasPassing() bool { return len(u.waiting) > 0 && u.waiting[0].head.IsPassing() }

// besidePassing returns the first inlet that a passing value has no reason to go ahead of, or nil.
func (u *unit) besidePassing() *inlet {
	if u.mixed && u.hasPassing() {
		for _, in := range u.waiting {
			if !in.head.IsPassing() && in.freedom() == shape.Lone {
				return in
			}
		}
	}
	return nil
}

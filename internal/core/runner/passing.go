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
	heldUp := stops.Owed()
	for _, c := range stops.HeldKin() {
		if heldUp == nil {
			heldUp = make([]bool, len(r.units))
		}
		heldUp[c] = true
	}
	for c := range slices.Backward(heldUp) {
		for from := range r.graph.Before(c) {
			heldUp[from] = heldUp[from] || heldUp[c]
		}
	}
	for c, u := range r.units {
		if u != nil {
			u.mayOvertake = heldUp != nil && heldUp[c] && r.graph.Bypass(c).Open && r.graph.Language >= passingSince
		}
	}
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

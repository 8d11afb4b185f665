package edge

import (
	"context"
	"slices"
)

// Unfinished holds the effects of a Member that has ended on a living host, until the next one's Edges wind them up.
// An action that has begun goes on meanwhile, and no other begins.
type Unfinished struct{ effects []*effect }

// HandOn is Stop, but for the effects that may have claims.
func (e *Edges) HandOn() (left Unfinished) {
	e.stopped = true
	for _, d := range e.all() {
		if f, is := d.(*effect); is && f.hasClaimed && !f.finished() {
			f.end()
			left.effects = append(left.effects, new(*f)) // a copy, out of reach of the old Member's callbacks
		} else {
			d.abort()
		}
	}
	return left
}

// Boots lists those under which the effects have claimed.
func (u Unfinished) Boots() (boots []uint64) {
	for _, f := range u.effects {
		if !slices.Contains(boots, f.Host.Boot) {
			boots = append(boots, f.Host.Boot)
		}
	}
	return boots
}

// Abort stops the devices, when no Member will follow.
func (u Unfinished) Abort() {
	for _, f := range u.effects {
		f.abort()
	}
}

// adopt takes over an ended tenure. What it had asked of the old Member will not be answered, and is asked again.
func (e *Edges) adopt(f *effect) *effect {
	f.edges, f.acking = e, lane{}
	if r := f.round; r != nil {
		e.Devices.Go(func(context.Context) { <-r.over }, f.acted)
		f.awaitAction()
	}
	return f
}

// awaitsPlan reports whether an adopted tenure still stands in the ledger, which would then ignore its last word.
func (f *effect) awaitsPlan() bool {
	return f.Host != f.edges.Member.Self() && f.edges.view.Tenures[f.shape.Name].ID == f.ID
}

package stall

import (
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// A timer must not pass a paused value that would cancel it. A later value of another source would push it past,
// so those wait too, there and at each join in front. See journal/bugs/timer-with-a-second-source-passes.md.

// isPaused reports whether a component has a host, and stands still all the same with values that others wait for.
func (s Stops) isPaused(c int) bool { return s.IsPlaced(c) && s.holdsUp(c) }

// guardedJoins marks those at which all sources may have to wait for a pause. It returns nil if there are none.
func (s Stops) guardedJoins() []bool {
	marked, guarded := s.after(s.isPaused), s.Graph.Guarded()
	if guarded == nil {
		return nil
	}
	for c := range marked {
		marked[c] = marked[c] && guarded[c] && s.Graph.Components[c].Joins()
	}
	return marked
}

// Unguarded is Owed without the pauses that a guarded join waits for, and so with all that it may let another source pass.
func (s Stops) Unguarded() []bool {
	owed := s.Owed()
	return s.after(func(c int) bool {
		return s.Has(c) && !s.isPaused(c) || owed != nil && owed[c] && s.Graph.Components[c].IfStuck == shape.Pass
	})
}

// guards reports whether a component's timers, and the values of all its sources, wait for what a pause has left stuck.
func (f *search) guards(c int, s stuck) bool {
	return f.guarded != nil && f.guarded[c] && f.IsPlaced(s.cause) && !s.unguarded
}

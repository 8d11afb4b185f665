package workload

import (
	"fmt"
	"slices"
	"unsafe"

	"github.com/hearthnet/bodyline/internal/core/prefetch"
)

// Oracle calculates what one output must deliver. It unfolds the graph before that output into
// a tree, whose leaves are the routes, and holds its own copy of each fold's state.
type Oracle struct {
	Routes []*Route
	byID   map[int64]*Route
	room   []Stage
}

// Route is one way from an input to an Oracle's output.
type Route struct {
	// Stages runs from the input to the output. Routes share the stages after they join.
	Stages  []*Stage
	filters []rule
}

// Stage is one component, as seen from one output along one way.
type Stage struct {
	// Component is the position in Program.Components.
	Component int
	// Whole is set if everything that the component emits reaches the output this way. Count is then the sequence number of the
	// last value that it emitted, unless it is Skimmed: its one reader leads to a meeting that may take one input's values ahead of another's.
	Whole, Skimmed bool
	maps           bool
	Count          uint64

	// A replay reads only its stages, which are small and lie together: it starts with cold caches.
	salt, mark int32
	fold       *fold
}

// fold holds a fold's state, by the number of the key.
type fold struct {
	states []foldState
	// pads is nil unless the fold keeps them.
	pads []string
}

type foldState struct{ count, hash uint32 }

// Oracle returns a fresh calculation of the output at this position.
func (p *Program) Oracle(output int) *Oracle {
	o := &Oracle{byID: map[int64]*Route{}}
	o.unfold(p, output, nil, true, false)
	return o
}

// unfold adds the routes through a component. beforeMeeting is set if only components that fix no order lead from it to a meeting.
func (o *Oracle) unfold(p *Program, at int, after []*Stage, whole, beforeMeeting bool) {
	c, skimmed := &p.Components[at], beforeMeeting && p.mayBeSkimmed(at)
	if len(o.room) == 0 {
		o.room = make([]Stage, 8)
	}
	stage := &o.room[0]
	o.room, *stage = o.room[1:], Stage{Component: at, Whole: whole, Skimmed: skimmed, maps: c.Kind == Map, salt: int32(c.salt), mark: int32(c.mark)}
	if c.Kind == Fold {
		if !whole {
			panic(fmt.Sprintf("workload: a filter hides the order in which values passed %s", c.Name))
		}
		if stage.fold = new(fold); c.keepPad {
			stage.fold.pads = []string{}
		}
	}
	stages := append([]*Stage{stage}, after...)
	for _, from := range c.From {
		o.unfold(p, from, stages, whole && c.every == 0, skimmed || p.meets != nil && p.meets[at])
	}
	if c.Kind == Input {
		o.add(p, &Route{Stages: stages})
	}
}

func (o *Oracle) add(p *Program, r *Route) {
	id := int64(r.Input())
	for _, s := range r.Stages {
		c := &p.Components[s.Component]
		if c.mark != 0 {
			id = mix(id, c.mark)
		}
		if c.every != 0 {
			r.filters = append(r.filters, c.rule)
		}
	}
	if o.byID[id] != nil {
		panic(fmt.Sprintf("workload: two routes to one output are both numbered %d", id))
	}
	o.byID[id] = r
	o.Routes = append(o.Routes, r)
}

// Route returns the route of a delivered value whose Route field is id, or nil if there is none.
func (o *Oracle) Route(id int64) *Route { return o.byID[id] }

// Input is the position of the input where the route starts.
func (r *Route) Input() int { return r.Stages[0].Component }

// Prefetch comes before so many values are replayed.
func (r *Route) Prefetch(count int, habit *prefetch.Habit) {
	const statesForEach = 64
	prefetch.NoteSlice(habit, r.Stages)
	for _, s := range r.Stages {
		prefetch.Note(habit, s)
		if prefetch.Note(habit, s.fold); s.fold != nil && len(s.fold.states) <= statesForEach*count {
			prefetch.Slice(s.fold.states)
		}
	}
}

// Sieved reports whether the route has a filter that drops anything.
func (r *Route) Sieved() bool { return len(r.filters) > 0 }

// Passes reports whether a sender's nth value gets through the route's filters.
func (r *Route) Passes(n int64) bool {
	for _, f := range r.filters {
		if (n+f.salt)%f.every == 0 {
			return false
		}
	}
	return true
}

// Apply changes v into what the stage emits for it. Call it for each stage of a route in turn,
// for values that pass the route's filters, in the order in which the output delivered them.
func (s *Stage) Apply(v *Value) { s.ApplyAll(unsafe.Slice(v, 1)) }

// ApplyAll is Apply for each value in turn.
func (s *Stage) ApplyAll(values []Value) {
	s.Count += uint64(len(values))
	switch salt, mark := int64(s.salt), int64(s.mark); {
	case s.maps:
		for i := range values {
			v := &values[i]
			if v.Hash = mix(v.Hash, salt); mark != 0 {
				v.Route = mix(v.Route, mark)
			}
		}
	case s.fold != nil:
		for i := range values {
			s.fold.apply(&values[i], s.salt)
		}
	}
}

func (f *fold) apply(v *Value, salt int32) {
	number, _, ok := cutNumber(v.Key[1:])
	if !ok {
		panic("workload: no generated key is " + v.Key)
	}
	key := int(number)
	state := grownTo(&f.states, key)
	if state.count == 0 {
		state.hash = uint32(salt)
	}
	*state = foldState{state.count + 1, uint32(mix(int64(state.hash), v.Hash))}
	v.Hash = mix(int64(state.hash), int64(state.count))
	if f.pads != nil {
		pad := grownTo(&f.pads, key)
		v.Pad, *pad = *pad, v.Pad
	}
}

func grownTo[T any](items *[]T, i int) *T {
	if i >= len(*items) {
		*items = slices.Grow(*items, i+1-len(*items))[:i+1]
	}
	return &(*items)[i]
}

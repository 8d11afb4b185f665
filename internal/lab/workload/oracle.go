package workload

import "fmt"

// Oracle calculates what one output must deliver. It unfolds the graph before that output into
// a tree, whose leaves are the routes, and holds its own copy of each fold's state.
type Oracle struct {
	Routes []*Route
	byID   map[int64]*Route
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
	// Whole is set if everything that the component emits reaches the output this way.
	// Count is then the sequence number of the last value that it emitted.
	Whole bool
	Count uint64

	// rule and kind are copies, so that a replay need not look up the component.
	rule
	kind  Kind
	folds map[shortKey]foldState
	pads  map[shortKey]string
}

// shortKey holds any generated key. Without pointers, a fleet's state costs the collector nothing.
type shortKey [8]byte

type foldState struct{ count, hash int64 }

// Oracle returns a fresh calculation of the output at this position.
func (p *Program) Oracle(output int) *Oracle {
	o := &Oracle{byID: map[int64]*Route{}}
	o.unfold(p, output, nil, true)
	return o
}

func (o *Oracle) unfold(p *Program, at int, after []*Stage, whole bool) {
	c := &p.Components[at]
	stage := &Stage{Component: at, Whole: whole, rule: c.rule, kind: c.Kind}
	if c.Kind == Fold {
		if !whole {
			panic(fmt.Sprintf("workload: a filter hides the order in which values passed %s", c.Name))
		}
		stage.folds = map[shortKey]foldState{}
		if c.keepPad {
			stage.pads = map[shortKey]string{}
		}
	}
	stages := append([]*Stage{stage}, after...)
	for _, from := range c.From {
		o.unfold(p, from, stages, whole && c.every == 0)
	}
	if c.Kind == Input {
		o.add(&Route{Stages: stages})
	}
}

func (o *Oracle) add(r *Route) {
	id := int64(r.Input())
	for _, s := range r.Stages {
		if s.mark != 0 {
			id = mix(id, s.mark)
		}
		if s.every != 0 {
			r.filters = append(r.filters, s.rule)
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
func (s *Stage) Apply(v *Value) {
	s.Count++
	switch s.kind {
	case Map:
		v.Hash = mix(v.Hash, s.salt)
		if s.mark != 0 {
			v.Route = mix(v.Route, s.mark)
		}
	case Fold:
		s.fold(v)
	}
}

func (s *Stage) fold(v *Value) {
	var key shortKey
	if copy(key[:], v.Key) < len(v.Key) {
		panic("workload: no generated key is as long as " + v.Key)
	}
	state, found := s.folds[key]
	if !found {
		state.hash = s.salt
	}
	state = foldState{state.count + 1, mix(state.hash, v.Hash)}
	s.folds[key], v.Hash = state, mix(state.hash, state.count)
	if s.keepPad {
		v.Pad, s.pads[key] = s.pads[key], v.Pad
	}
}

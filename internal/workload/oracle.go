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
	filters []*Component
}

// Stage is one component, as seen from one output along one way.
type Stage struct {
	// Component is the position in Program.Components.
	Component int
	// Whole is set if everything that the component emits reaches the output this way.
	// Count is then the sequence number of the last value that it emitted.
	Whole bool
	Count uint64

	component *Component
	state     map[string]*foldState
}

type foldState struct {
	count, hash int64
	pad         string
}

// Oracle returns a fresh calculation of the output at this position.
func (p *Program) Oracle(output int) *Oracle {
	o := &Oracle{byID: map[int64]*Route{}}
	o.unfold(p, output, nil, true)
	return o
}

func (o *Oracle) unfold(p *Program, at int, after []*Stage, whole bool) {
	c := &p.Components[at]
	stage := &Stage{Component: at, Whole: whole, component: c}
	if c.Kind == Fold {
		if !whole {
			panic(fmt.Sprintf("workload: a filter hides the order in which values passed %s", c.Name))
		}
		stage.state = map[string]*foldState{}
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
		if s.component.mark != 0 {
			id = mix(id, s.component.mark)
		}
		if s.component.every != 0 {
			r.filters = append(r.filters, s.component)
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
	switch c := s.component; c.Kind {
	case Map:
		v.Hash = mix(v.Hash, c.salt)
		if c.mark != 0 {
			v.Route = mix(v.Route, c.mark)
		}
	case Fold:
		state := s.state[v.Key]
		if state == nil {
			state = &foldState{hash: c.salt}
			s.state[v.Key] = state
		}
		state.count++
		state.hash = mix(state.hash, v.Hash)
		v.Hash = mix(state.hash, state.count)
		if c.keepPad {
			v.Pad, state.pad = state.pad, v.Pad
		}
	}
}

package order

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/runner"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Steps has the calls of every step that a runner has made, accepted or not.
type Steps map[stepID][]runner.Testimony

type stepID struct {
	epoch   uint64
	host    view.Host
	version uint64
	shipped bool
}

// Witness returns one for a new runner of this program.
func (s Steps) Witness(g *graph.Graph) runner.Witness { return &witness{steps: s, graph: g} }

type witness struct {
	steps Steps
	graph *graph.Graph
	// calls are in no step yet.
	calls []runner.Testimony
}

func (w *witness) Called(told runner.Testimony) { w.calls = append(w.calls, told) }

func (w *witness) Composed(step *record.Step) {
	included := map[int]bool{}
	for _, part := range step.Parts {
		included[part.Component] = true
	}
	for _, take := range step.Takes {
		included[w.graph.Edges[take.Edge].Reader] = true
	}
	id := stepID{step.Epoch, step.Host, step.Version, step.Shipped}
	w.steps[id] = nil
	w.calls = slices.DeleteFunc(w.calls, func(told runner.Testimony) bool {
		if included[told.Component] {
			w.steps[id] = append(w.steps[id], told)
		}
		return included[told.Component]
	})
}

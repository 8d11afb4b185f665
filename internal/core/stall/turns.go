package stall

import (
	"math"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// OutOfTurn is the report of what Turns finds.
const OutOfTurn = "values that had waited for a host were overtaken by another source's, and so may be judged out of turn"

// Turns follows the values that a comparing component takes from before the present plan.
type Turns struct {
	spec *shape.Component
	// mixed marks the components that can bring values out of turn.
	mixed []bool
	// setAt is when the newest value that it judges by entered the Body. Until it takes one, that could be any time.
	// passedAt is the earlier of that and the last value to be judged.
	setAt, passedAt int64
	// told is set once a value that it judges by has been reported.
	told bool
}

// WatchTurns has one for each component that compares, behind a join that is no funnel. The others are nil.
func WatchTurns(g *graph.Graph) []*Turns {
	turns, mixed := make([]*Turns, len(g.Nodes)), make([]bool, len(g.Nodes))
	for c, funnel := range findFunnels(g) {
		spec := &g.Components[c]
		mixed[c] = g.Nodes[c].Ins > 1 && funnel == noFunnel
		for from := range g.Before(c) {
			mixed[c] = mixed[c] || mixed[from]
		}
		if mixed[c] = mixed[c] && spec.Edge != shape.Effect; mixed[c] && spec.Compares() {
			turns[c] = &Turns{spec: spec, mixed: mixed, setAt: math.MaxInt64}
		}
	}
	return turns
}

// Misses reports whether the next value comes too late, given the time of the last call. Of several in a row, it does so only for the first.
func (t *Turns) Misses(input int, origin *record.Origin, clock int64) bool {
	switch born := origin.Born(); {
	case t.spec.Slot(input) != "":
		if t.setAt = min(born, origin.Time); born < clock && !t.told && t.mixed[t.spec.From[input].Component] {
			t.told = true
			return true
		}
	case born < t.passedAt:
		t.passedAt = 0
		return true
	default:
		t.passedAt = min(t.setAt, born, origin.Time)
	}
	return false
}

package briefing

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Inheritance is what earlier programs have left for one host's components.
type Inheritance struct {
	Plan    handover.Plan             `json:"plan,omitempty"`
	Layouts map[int][]handover.Layout `json:"layouts,omitempty"`
	// Behind marks those that are due present values while other values, or timers from before the deploy, wait there or further up.
	// Present values that are due further up count too.
	Behind map[int]bool `json:"behind,omitempty"`
	// Skimmed is that of the log, for their edges that have gaps.
	Skimmed map[int]uint64 `json:"skimmed,omitempty"`
}

func appendInheritance(dst []byte, saved *ledger.Ledger, placed *view.Plan, host view.Host) []byte {
	left, plan := Inheritance{Layouts: map[int][]handover.Layout{}, Skimmed: map[int]uint64{}}, saved.Handover()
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
	for edge, through := range saved.Skimmed {
		if on, _ := placed.HostOf(saved.Graph.Edges[edge].Reader); on == host && saved.HasGaps(edge) {
			left.Skimmed[edge] = through
		}
	}
	if len(due) > 0 {
		left.Plan, left.Behind = plan.For(withSources(saved.Graph, plan, due)), map[int]bool{}
		behind := findBehind(saved, plan)
		for _, c := range due {
			left.Behind[c] = behind[c]
		}
	} else if len(left.Layouts)+len(left.Skimmed) == 0 {
		return wire.AppendBytes(dst, "")
	}
	return wire.AppendBytes(dst, wire.MustJSON(left))
}

// withSources adds to some components of a plan those that their present values are worked out from.
func withSources(g *graph.Graph, plan handover.Plan, components []int) []int {
	found := map[int]bool{}
	var walk func(c int)
	walk = func(c int) {
		if plan[c] != nil && !found[c] {
			found[c] = true
			for _, link := range g.Components[c].From {
				walk(link.Component)
			}
		}
	}
	for _, c := range components {
		walk(c)
	}
	return slices.Sorted(maps.Keys(found))
}

func findBehind(saved *ledger.Ledger, plan handover.Plan) []bool {
	behind := saved.Behind()
	for c := range behind {
		due, known := saved.FirstDue(c)
		behind[c] = behind[c] || known && due < saved.Corrected(saved.Deployed)
	}
	for _, edge := range saved.Graph.Edges {
		if from := saved.Graph.Owner(edge.Stream); from != edge.Reader && plan.Due(from, saved.Accounts[from].Version) {
			behind[edge.Reader] = true
		}
	}
	saved.Graph.Spread(behind)
	return behind
}

// Presents returns the stored forms of the present values in a start, and a function that makes the start anew with them as they then are.
func Presents(start []byte) (stored []*[]byte, rewrite func() []byte) {
	in := wire.NewReader(start)
	index := in.Uint()
	left, _ := ReadInheritance(&in) // runner.New reports it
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

// EarlierPrograms returns the encoded programs that runner.Config.Earlier must have for a start, once its Presents are whole.
func EarlierPrograms(start []byte) map[int][]byte {
	in := wire.NewReader(start)
	in.Uint()
	left, _ := ReadInheritance(&in) // runner.New reports it
	return left.Plan.Programs()
}

// ReadInheritance reads what follows the log index at the head of a start.
func ReadInheritance(in *wire.Reader) (left Inheritance, err error) {
	if text := in.Bytes(); len(text) > 0 {
		err = json.Unmarshal(text, &left)
	}
	return left, err
}

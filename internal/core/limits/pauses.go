package limits

import (
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/stall"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Pauses says which components wait for room, in the Body or in its error stream.
type Pauses struct {
	// Held lists them in order, and Paused gives the reason for each by name. A later decision replaces both, and changes neither.
	Held   []int
	Paused map[string]string
	// Lasting lists those that stay paused, in a Body well past its limit, even once it has worked off what it can.
	Lasting []int
	// progress rises whenever one of them takes a step all the same.
	progress uint64
	// flooding lists those that wait for room in the error stream.
	flooding []int
	// numbered is the program whose positions those lists have.
	numbered *graph.Graph
}

// Follow gives the lists their positions in a program that was deployed since the last decision. One that has a new name waits for the next.
func (p *Pauses) Follow(g *graph.Graph) {
	if p.numbered == g {
		return
	}
	renumber := func(old []int) (list []int) {
		for _, c := range old {
			if heir, kept := g.Index(p.numbered.Components[c].Name); kept {
				list = append(list, heir)
			}
		}
		slices.Sort(list)
		return list
	}
	p.Held, p.Lasting, p.flooding = renumber(p.Held), renumber(p.Lasting), renumber(p.flooding)
	p.numbered = g
}

// AreOf reports whether the lists have the positions of a plan's program.
func (p *Pauses) AreOf(plan *view.Plan) bool {
	return len(p.Held) == 0 || p.numbered.Hash == plan.Program
}

// hold pauses these components. It reports whether what waits for them may have changed.
func (r review) hold(reasons map[int]string, lasting []int) (moved bool) {
	paused, progress := map[string]string{}, uint64(0)
	for c, reason := range reasons {
		paused[r.saved.Graph.Components[c].Name] = reason
		progress += r.saved.Taken(c) + r.saved.Accounts[c].Version
	}
	moved = progress != r.progress || !slices.Equal(lasting, r.Lasting)
	r.Held, r.Paused, r.Lasting, r.progress = slices.Sorted(maps.Keys(reasons)), paused, lasting, progress
	r.numbered = r.saved.Graph
	return moved
}

// Withholds reports whether a claim would let an effect that is paused bring in more answers, or more failures if those are its reason.
func (p *Pauses) Withholds(speculative *judge.Metadata, claim *record.Claim) bool {
	if claim == nil || p.Paused[claim.Component] == "" {
		return false
	}
	c, found := speculative.Graph.Index(claim.Component)
	if !found {
		return false
	}
	node := speculative.Graph.Nodes[c]
	return (node.Inbox != graph.None || slices.Contains(p.flooding, c)) && node.Outbox != graph.None && claim.Seq > speculative.Flows[node.Outbox].Claimed
}

// stops returns what would not run if these components were paused. Between a deploy and its plan, that is not known.
func (p *Pauses) stops(saved *graph.Graph, speculative *ledger.Speculative, paused []int) (stops stall.Stops, known bool) {
	g, plan := speculative.Graph, &speculative.View.Plan
	return stall.Stops{Graph: g, Plan: plan, Paused: paused, Lasting: p.Lasting}, plan.Program == g.Hash && saved.Hash == g.Hash
}

// stalls returns what would have to wait for components that do not run, if these were paused.
func (p *Pauses) stalls(saved *graph.Graph, speculative *ledger.Speculative, paused []int) stall.Waits {
	if stops, known := p.stops(saved, speculative, paused); known {
		return stops.Find(speculative)
	}
	return stall.Waits{}
}

// MayStall reports whether a component that does not run has others after it, or kin.
func (p *Pauses) MayStall(saved *graph.Graph, speculative *ledger.Speculative) bool {
	stops, known := p.stops(saved, speculative, p.Held)
	return known && (stops.Downstream() != nil || stops.HeldKin() != nil)
}

// Waits returns what has to wait for the components that do not run. It takes the saved program.
func (p *Pauses) Waits(saved *graph.Graph, speculative *ledger.Speculative) stall.Waits {
	return p.stalls(saved, speculative, p.Held)
}

package planner

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// Each cost outweighs any sum of those below it, in a program within shape.MaxComponents.
const (
	costOffStorage = 1
	costOffLeader  = 1 << 14
	costOffReplica = 1 << 28
	costCrossing   = 1 << 42
	costImpossible = 1 << 60
)

// placeGroup places the unplaced components that are connected to root.
//
// The fewest crossings is a multiway cut, which is hard in general but easy on a tree, and
// programs are mostly trees. So it works out, from the leaves of a spanning tree inwards, what
// each subtree would cost with its root on each candidate, and then chooses from the root outwards.
// Links outside the tree count once one of their ends is placed.
func (p *placer) placeGroup(root int) {
	order, parents := p.span(root)
	for _, c := range order {
		p.costs[c] = p.ownCosts(c)
	}
	for i := len(order) - 1; i > 0; i-- {
		child, parent := p.withCrossings(order[i]), p.costs[parents[i]]
		cheapest := slices.Min(child)
		for host := range parent {
			parent[host] += min(child[host]-cheapest, costCrossing)
		}
	}
	for _, c := range order {
		if host := p.cheapest(c); host != Refused {
			p.put(c, host)
		}
	}
}

// span lists root's group breadth first, with each component's parent.
func (p *placer) span(root int) (order, parents []int) {
	order, parents = []int{root}, []int{root}
	p.visited[root] = true
	for i := 0; i < len(order); i++ {
		for _, next := range p.neighbours[order[i]] {
			if !p.visited[next] && p.on[next] == Refused && p.able[next] != 0 {
				p.visited[next] = true
				order, parents = append(order, next), append(parents, order[i])
			}
		}
	}
	return order, parents
}

func (p *placer) ownCosts(c int) []int64 {
	costs := make([]int64, len(p.Candidates))
	choices := p.choices(c)
	for host, candidate := range p.Candidates {
		if !choices.has(host) {
			costs[host] += costImpossible
		}
		if !candidate.Leader {
			costs[host] += costOffLeader
		}
		if candidate.lacks(view.Storage) {
			costs[host] += costOffStorage
		}
		if !candidate.Replica && p.Components[c].State != "" {
			costs[host] += costOffReplica
		}
	}
	return costs
}

// withCrossings returns c's costs, less a crossing for each neighbour already on that candidate.
func (p *placer) withCrossings(c int) []int64 {
	costs := slices.Clone(p.costs[c])
	for _, neighbour := range p.neighbours[c] {
		if host := p.on[neighbour]; host != Refused {
			costs[host] -= costCrossing
		}
	}
	return costs
}

// cheapest chooses for c. A tie goes to the busier candidate: every host with work costs the
// leader a message each way in each round, however little the work is.
func (p *placer) cheapest(c int) int {
	choices := p.choices(c)
	if host := p.previous(c); host != Refused && choices.has(host) {
		return host
	}
	costs, best := p.withCrossings(c), Refused
	for host := range choices.each {
		if best == Refused || costs[host] < costs[best] || costs[host] == costs[best] && p.load[host] > p.load[best] {
			best = host
		}
	}
	return best
}

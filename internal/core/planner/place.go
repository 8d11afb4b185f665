package planner

import (
	"math/bits"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/shape"
)

// Place decides where each component runs, among at most 64 candidates. In order of importance:
//
//  1. A component goes only where its needs are met and there is room.
//  2. As many components as possible are placed.
//  3. A candidate gets only what those of a better rank cannot take.
//  4. A component stays where it was.
//  5. What must be placed anew crosses between hosts as seldom as it can, then keeps state on
//     replicas, then sits on the leader, and then on hosts with storage, to which the lead can follow it.
func Place(in Input) Placement {
	p := newPlacer(in)
	for _, hosts := range p.ranked {
		p.keep(hosts)
	}
	for c := range in.Components {
		if p.on[c] == Refused && p.able[c] != 0 && !p.visited[c] {
			p.placeGroup(c)
		}
	}
	reasons := make([]string, len(in.Components))
	for c := range in.Components {
		if p.on[c] == Refused && !p.makeRoom(c) {
			reasons[c] = p.refusal(c)
		}
	}
	return Placement{On: p.on, Reasons: reasons, Relays: slices.DeleteFunc(p.relays, func(c int) bool { return p.on[c] == Refused })}
}

// set holds candidates by position.
type set uint64

func (s set) has(host int) bool { return s>>host&1 != 0 }

func (s set) each(yield func(host int) bool) {
	for ; s != 0 && yield(bits.TrailingZeros64(uint64(s))); s &= s - 1 {
	}
}

// placer is a placement in the making.
type placer struct {
	Input
	able       []set // by component: where it could run, given room
	ranked     [ranks]set
	relays     []int
	open       set // candidates with room
	load       []int
	on         []int
	neighbours [][]int
	visited    []bool
	costs      [][]int64 // by component and candidate, while its group is placed
	movable    *movable
}

func newPlacer(in Input) *placer {
	n := len(in.Components)
	p := &placer{
		Input:      in,
		able:       make([]set, n),
		load:       make([]int, len(in.Candidates)),
		on:         slices.Repeat([]int{Refused}, n),
		neighbours: make([][]int, n),
		visited:    make([]bool, n),
		costs:      make([][]int64, n),
	}
	offering := map[string]set{}
	unable := map[string]set{}
	for host, candidate := range in.Candidates {
		if candidate.Leaving {
			continue
		}
		p.open |= 1 << host
		p.ranked[candidate.Rank] |= 1 << host
		for _, offer := range candidate.Offers {
			offering[offer] |= 1 << host
		}
		for name := range candidate.Unable {
			unable[name] |= 1 << host
		}
	}
	for c, component := range in.Components {
		p.able[c] = p.open &^ unable[component.Name]
		relaying := p.able[c]
		for _, need := range component.Needs {
			p.able[c] &= offering[need]
			if shape.IsKindNeed(need) {
				relaying &= offering[need]
			}
		}
		if _, showable := slices.BinarySearch(in.Showable, c); showable && p.able[c] == 0 {
			p.able[c], p.relays = relaying, append(p.relays, c)
		}
		for _, link := range component.From {
			if link.Component != c {
				p.neighbours[c] = append(p.neighbours[c], link.Component)
				p.neighbours[link.Component] = append(p.neighbours[link.Component], c)
			}
		}
	}
	return p
}

// keep leaves components on these hosts where they were, if that is still a choice for them.
func (p *placer) keep(hosts set) {
	for c := range p.Components {
		if host := p.previous(c); host != Refused && (hosts & p.choices(c)).has(host) {
			p.put(c, host)
		}
	}
}

func (p *placer) previous(c int) int {
	if c >= len(p.Previous) || p.Previous[c] < 0 || p.Previous[c] >= len(p.Candidates) {
		return Refused
	}
	return p.Previous[c]
}

// choices returns where c may go now, without moving anything else.
func (p *placer) choices(c int) set { return p.steadiest(p.able[c] & p.open) }

func (p *placer) steadiest(hosts set) set {
	for _, peers := range p.ranked {
		if hosts&peers != 0 {
			return hosts & peers
		}
	}
	return 0
}

func (p *placer) put(c, host int) {
	p.on[c] = host
	p.load[host]++
	if p.load[host] == p.Candidates[host].Capacity {
		p.open &^= 1 << host
	}
}

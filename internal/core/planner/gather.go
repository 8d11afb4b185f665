package planner

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/shape"
)

// Gather looks for a placement, and a leader among some candidates, under which values make fewer trips than they do now.
// It moves only what nobody sees move, and only to Steady candidates. It returns nil if there is none.
func Gather(in Input, leaders []int) (on []int, leader int) {
	present := slices.IndexFunc(in.Candidates, func(c Candidate) bool { return c.Leader })
	loose := in
	loose.Previous, loose.Candidates = slices.Clone(in.Previous), slices.Clone(in.Candidates)
	for c := range in.Components {
		if in.movesUnseen(c) {
			loose.Previous[c] = Refused
		}
	}
	fewest := in.trips(in.Previous, present)
	for _, next := range slices.Concat([]int{present}, leaders) {
		if fewest == 0 {
			break
		}
		for host := range loose.Candidates {
			loose.Candidates[host].Leader = host == next
		}
		placed := Place(loose).On
		if trips := in.trips(placed, next); trips < fewest && in.mayBecome(placed) && (next == present || Draws(load(placed, next), load(placed, present))) {
			on, leader, fewest = placed, next, trips
		}
	}
	return on, leader
}

// Draws reports whether a holder has so many more components than the leader that the lead should follow them.
func Draws(holder, leader int) bool { return holder > 2*leader }

func load(on []int, host int) (count int) {
	for _, its := range on {
		if its == host {
			count++
		}
	}
	return count
}

// movesUnseen reports whether a component has no device, screen, timer or code of the owner's, so that a move costs only a plan.
func (in *Input) movesUnseen(c int) bool {
	component := &in.Components[c]
	return !slices.Contains(in.Showable, c) && (component.Plain && !component.Slow || component.Edge == shape.Input || component.Edge == shape.Output)
}

func (in *Input) mayBecome(on []int) bool {
	for c, host := range on {
		if host != in.Previous[c] && (host == Refused || !in.movesUnseen(c) || in.Candidates[host].Rank != Steady) {
			return false
		}
	}
	return true
}

// trips counts the components that the leader feeds on another host. Each has values go there and back.
func (in *Input) trips(on []int, leader int) (count int) {
	for c := range in.Components {
		from := in.Components[c].From
		if on[c] != leader && (len(from) == 0 || slices.ContainsFunc(from, func(link shape.Link) bool { return on[link.Component] != on[c] })) {
			count++
		}
	}
	return count
}

package limits

import (
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/stall"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// pile is something that must not grow while the Body is overfull: one reader's backlog, or a swollen state.
type pile struct {
	// The writer adds to it, and it can shrink only while the taker runs. A state that grows by itself has no taker.
	writer, taker int
	// edge is where a backlog waits. It is None for a state.
	edge  int
	bytes int64
}

// leastRecheck is the wait between measurements while piles change.
const leastRecheck = timing.QueueTime / 32

// pace sets how soon the piles are measured again. Each pause outlasts its reason by up to that long, so it
// is short while they change, and doubles while they do not.
func (o *overflow) pace(piles []pile) {
	var piled int64
	for _, p := range piles {
		piled += p.bytes
	}
	if piled != o.piled {
		o.piled, o.recheck = piled, 0
	}
	o.recheck = min(max(2*o.recheck, leastRecheck), timing.QueueTime)
}

// feeders returns the components to pause for the piles. Those in stopped are paused already, for reasons of their own.
//
// All that is upstream of a pile waits for it to shrink. The pile in turn waits for its taker, if that is paused, or
// for a paused component that has earlier values. Where these waits go round in a circle, the component with the earliest
// awaited value runs, and so on until no circle is left. Every pause that remains then leads, wait by wait, to a pile
// that is being worked off, or that lacks something which no such pause withholds: a host, a reader or a higher limit.
// So pauses never deadlock. A component is spared only while none of the piles that it feeds could shrink
// otherwise, so they grow by no more than order requires. See journal/bugs/full-body-deadlocks.md.
func (r review) feeders(piles []pile, stopped []int) map[int]bool {
	paused := map[int]bool{}
	for _, p := range piles {
		r.markUpstream(p.writer, paused)
	}
	// A loop has no last reader, and is paused only if it grows.
	maps.DeleteFunc(paused, func(c int, _ bool) bool {
		return slices.ContainsFunc(r.overflow.loops, func(loop graph.Loop) bool { return loop.Within[c] })
	})
	for {
		c, found := r.deadlocked(piles, paused, stopped)
		if !found {
			return paused
		}
		delete(paused, c)
	}
}

// deadlocked looks for pauses that wait only for each other, and returns the one among them that has the earliest awaited value.
// Takers lead only downstream, so each circle has an awaited value in it.
func (r review) deadlocked(piles []pile, paused map[int]bool, stopped []int) (c int, found bool) {
	stops, known := r.stops(r.saved.Graph, r.speculative, union(paused, stopped))
	if !known {
		return 0, false
	}
	// grounded marks the components whose pauses wait for something other than these pauses.
	waits, grounded := stops.Find(r.speculative), map[int]bool{}
	inQuestion := func(c int) bool {
		return paused[c] && !grounded[c] && stops.IsPlaced(c) && !slices.Contains(stopped, c)
	}
	// A state's timers may empty it. A lasting pause holds up a free delay's only on the way to a comparison.
	if waits.Timers = nil; slices.ContainsFunc(piles, func(p pile) bool { return p.edge == graph.None }) {
		stops.Lasting = stops.Paused
		waits.Timers = stops.Find(r.speculative).Timers
		free := stops.Graph.FreeDelays()
		maps.DeleteFunc(waits.Timers, func(c int, _ stall.Wait) bool { return !r.mayGrow(c, free[c]) })
	}
	stuck := r.spread(piles, grounded, func(p pile) bool { return !p.awaits(waits, inQuestion) })
	var earliest stall.Wait
	for _, p := range stuck {
		if wait := p.wait(waits); wait.Begun && (!earliest.Begun || wait.After.Compare(&earliest.After) < 0) {
			earliest = wait
		}
	}
	return earliest.For, earliest.Begun
}

// mayGrow reports whether a swollen state is to take the values that its timers wait for. A free delay's timers wait only for rivals.
// Any other's wait for its whole backlog, which could be any size once it is there, so the Body rather stays full than grows by over a quarter of its limit.
func (r review) mayGrow(c int, isFreeDelay bool) bool {
	hasRoom := r.stored-r.limit.exempt-r.overflow.marks.Peak < r.limit.own()/4
	return r.saved.Accounts[c].Timers > 0 && (hasRoom || isFreeDelay)
}

// lasting returns, in order, the paused components that wait for more than backlogs which are being worked off.
func (r review) lasting(piles []pile, paused map[int]bool, stopped []int) []int {
	all, marked := union(paused, stopped), map[int]bool{}
	stops, known := r.stops(r.saved.Graph, r.speculative, all)
	if !known {
		return all
	}
	waits := stops.Find(r.speculative)
	lasts := func(c int) bool { return paused[c] && marked[c] || !stops.IsPlaced(c) || slices.Contains(stopped, c) }
	r.spread(piles, marked, func(p pile) bool { return p.edge == graph.None || p.awaits(waits, lasts) })
	return slices.DeleteFunc(all, func(c int) bool { return !lasts(c) })
}

func union(paused map[int]bool, stopped []int) []int {
	all := slices.AppendSeq(slices.Clone(stopped), maps.Keys(paused))
	slices.Sort(all)
	return slices.Compact(all)
}

// wait is that of a backlog's first value, or of a state's timers. That counts from the first of them, since the runner may hold even an earlier one back.
func (p pile) wait(waits stall.Waits) stall.Wait {
	if p.edge == graph.None {
		wait, found := waits.Timers[p.taker]
		wait.Begun = found
		return wait
	}
	return waits.Values[p.edge]
}

// awaits reports whether the pile's taker is such a component, or waits for earlier values from one.
func (p pile) awaits(waits stall.Waits, such func(c int) bool) bool {
	wait := p.wait(waits)
	return p.taker != graph.None && such(p.taker) || wait.Begun && such(wait.For)
}

// spread marks what feeds each pile that counts, until the marks make no more count. It returns the other piles.
func (r review) spread(piles []pile, marked map[int]bool, counts func(pile) bool) (rest []pile) {
	rest = slices.Clone(piles)
	for before := 0; before != len(rest); {
		before = len(rest)
		rest = slices.DeleteFunc(rest, func(p pile) bool {
			if !counts(p) {
				return false
			}
			r.markUpstream(p.writer, marked)
			return true
		})
	}
	return rest
}

// markUpstream marks a component and all that feed it.
func (r review) markUpstream(c int, marked map[int]bool) {
	feeders(r.saved.Graph, c, func(up int) (first bool) {
		first, marked[up] = !marked[up], true
		return first
	})
}

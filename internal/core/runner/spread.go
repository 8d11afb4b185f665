package runner

import (
	"math/bits"
	"slices"
	"time"
)

// Components that share no stream here can take their turns at the same time. They need no locks,
// because a side desk touches nothing that is common to the Runner: a call that would (for a key
// that is not cached, a timer, a failure or bulk) is undone, and made again at the Runner's own desk.

// Spreader lends a Runner more cores.
type Spreader interface {
	// Ways says how many ways to split a round, if the last made so many calls and began so long ago.
	Ways(calls int, since time.Duration) int
	// Spread calls work for each way, perhaps at once, and returns when all have. It may call Link.Now.
	Spread(ways int, work func(way int))
}

// spread is a Runner's means of using a Spreader. It is empty until that is first needed.
type spread struct {
	islands []*island
	sides   []*side
}

// island is units that are joined by streams, in the order of the graph.
type island struct {
	units []*unit
	// load is about how many calls its waiting values will take.
	load int
}

type side struct {
	desk
	island
	// rested holds the units that had a whole turn, and yet have more waiting.
	rested []*unit
}

// spreadReady gives the ready components their turns at side desks, and leaves ready what those could not
// do. The Runner's own desk still has its room for that, so nothing starves.
func (r *Runner) spreadReady(ways, share int) {
	sides := r.deal(ways)
	if len(sides) < 2 {
		return
	}
	for _, s := range sides {
		s.narrowing, s.call.now = uint8(bits.Len(uint(len(sides)-1))), r.call.now
	}
	r.Spreader.Spread(len(sides), func(way int) { sides[way].work(2 * share * len(sides)) })
	for _, s := range sides {
		r.gather(s)
	}
}

// deal shares out the islands that have work, the largest first, and returns the sides that got some.
func (r *Runner) deal(ways int) []*side {
	if r.islands == nil {
		r.islands = r.findIslands()
	}
	for len(r.sides) < ways {
		s := &side{desk: desk{side: true}}
		s.call.runner = r
		r.sides = append(r.sides, s)
	}
	sides, used := r.sides[:ways], 0
	for _, s := range sides {
		s.island = island{units: s.units[:0]}
	}
	for _, i := range r.islands {
		i.weigh()
	}
	slices.SortFunc(r.islands, func(a, b *island) int { return b.load - a.load })
	for ; used < len(r.islands) && r.islands[used].load > 0; used++ {
		i, s := r.islands[used], slices.MinFunc(sides, func(a, b *side) int { return a.load - b.load })
		s.units, s.load = append(s.units, i.units...), s.load+i.load
	}
	return sides[:min(used, ways)]
}

func (i *island) weigh() {
	var waiting uint64
	for _, u := range i.units {
		for _, in := range u.waiting {
			waiting += in.available()
		}
	}
	i.load = int(min(waiting, maxQuota)) * len(i.units)
}

func (r *Runner) findIslands() (islands []*island) {
	units, streams := map[*unit]bool{}, map[int]bool{}
	for _, first := range r.units {
		i := &island{}
		add := func(u *unit) {
			if u != nil && u.instance.Err == nil && !units[u] {
				units[u], i.units = true, append(i.units, u)
			}
		}
		add(first)
		for next := 0; next < len(i.units); next++ {
			for _, stream := range i.units[next].streams() {
				if !streams[stream] {
					streams[stream] = true
					r.eachUser(stream, add)
				}
			}
		}
		if slices.SortFunc(i.units, inGraphOrder); len(i.units) > 0 {
			islands = append(islands, i)
		}
	}
	return islands
}

func (u *unit) streams() (streams []int) {
	for _, in := range u.inlets {
		streams = append(streams, in.window.stream)
	}
	for _, w := range u.outlets {
		streams = append(streams, w.stream)
	}
	return streams
}

// eachUser visits the writer and the readers of a stream. Those that are elsewhere are nil.
func (r *Runner) eachUser(stream int, visit func(*unit)) {
	visit(r.shared[stream].writer)
	for _, edge := range r.graph.Streams[stream].Readers {
		visit(r.units[r.graph.Edges[edge].Reader])
	}
}

// work leaves custom kinds alone, since they may count on being called from one goroutine.
func (s *side) work(share int) {
	for _, u := range s.units {
		u.desk = &s.desk
	}
	for _, u := range s.units {
		if len(u.waiting) > 0 && u.begun && u.mayRun() && !u.instance.Unchecked && s.hasRoom() {
			s.abandoned = false
			if u.turn(share); len(u.waiting) > 0 && !s.abandoned && s.hasRoom() {
				s.rested = append(s.rested, u)
			}
		}
	}
}

// gather makes a side's work part of the round.
func (r *Runner) gather(s *side) {
	for _, u := range s.units {
		if u.desk = &r.desk; len(u.waiting) > 0 {
			r.wake(u)
		}
	}
	for _, u := range s.rested {
		r.lull(u)
	}
	r.touched, r.stirred = append(r.touched, s.touched...), append(r.stirred, s.stirred...)
	r.calls += s.calls
	s.touched, s.stirred = s.touched[:0], s.stirred[:0]
}

// tidySides ends a round at the side desks.
func (r *Runner) tidySides() {
	for _, s := range r.sides {
		for _, u := range s.rested {
			r.wake(u)
		}
		s.rested = s.rested[:0]
		s.tidy()
	}
}

package stall

import (
	"iter"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// A timer that goes ahead of a stuck turn passes all that has come since. At a comparison that would change the answer,
// so it first waits for its rivals: the values and timers that get there by another way. See journal/bugs/timer-ahead-at-a-gate.md.

// way says how a component is related to one whose timers may go ahead.
type way struct {
	// reached is set if that one's values get there, and carries if no others do.
	reached, carries bool
	// leads is set if it is on the way to a comparison that they reach.
	leads bool
}

func waysFrom(g *graph.Graph, c int) []way {
	ways, judged := make([]way, len(g.Nodes)), shape.Judged(g.Components)
	ways[c] = way{reached: true, carries: true}
	for at := c + 1; at < len(ways); at++ {
		spec, w := &g.Components[at], &ways[at]
		if spec.Edge == shape.Effect {
			continue
		}
		w.carries = spec.Plain && spec.Inbox == ""
		for from := range g.Before(at) {
			w.reached, w.carries = w.reached || ways[from].reached, w.carries && ways[from].carries
		}
		w.carries, w.leads = w.carries && w.reached, w.reached && judged[at]
	}
	for at := range slices.Backward(ways) {
		if ways[at].leads && g.Components[at].Edge != shape.Effect {
			for from := range g.Before(at) {
				ways[from].leads = from != c
			}
		}
	}
	return ways
}

// rivals gives the place of each of a component's, and the stopped component that it waits for, or None.
func (s Stops) rivals(log *ledger.Speculative, waits Waits, c int) iter.Seq2[record.Origin, int] {
	return func(yield func(record.Origin, int) bool) {
		g, ways := s.Graph, waysFrom(s.Graph, c)
		give := func(at int, origin record.Origin, held ...Wait) bool {
			origin = origin.Due()
			switch first := slices.IndexFunc(held, func(w Wait) bool { return w.Begun }); {
			case s.Has(at):
				return yield(origin, at)
			case first >= 0:
				return yield(origin, held[first].For)
			case ways[at].reached: // It waits in turn for all timers of its own time, or of the turn that has overtaken it.
				origin = record.Through(max(origin.Time, lastTurn(log, at).Time))
			}
			return yield(origin, graph.None)
		}
		for at, w := range ways {
			if !w.leads || s.Has(at) && !s.holdsUp(at) {
				continue
			}
			for edge := range g.Nodes[at].Edges {
				from := g.Streams[g.Edges[edge].Stream].Owner
				if g.ClosesLoop(edge) || ways[from].carries || from != at && g.Components[at].Edge == shape.Effect {
					continue
				}
				if origin, found := log.Waiting(edge); found && !give(at, origin, waits.Values[edge], waits.Presents[edge]) {
					return
				}
			}
			if origin, found := firstTimer(log, at); found && !give(at, origin, waits.Timers[at]) {
				return
			}
		}
	}
}

// findRivals notes the first stuck rival of each component whose timers may go ahead, and reports whether any is new.
func (f *search) findRivals() (found bool) {
	for c, turn := range f.Resumes {
		if f.Has(c) || f.Graph.Components[c].Plain || f.ways[c] == shape.NoFunnel {
			continue
		}
		for origin, cause := range f.rivals(f.log, f.Waits, c) {
			rival := stuck{origin: notBefore(origin, turn), cause: cause}
			if known, has := f.stuckRivals[c]; cause != graph.None && (!has || earliestFirst(rival, known) < 0) {
				f.stuckRivals[c], found = rival, true
			}
		}
	}
	return found
}

// awaitRival adds a component's timer to what is stuck, if it has to wait for a rival and for nothing earlier.
func (f *search) awaitRival(c int, all []stuck) []stuck {
	rival, has := f.stuckRivals[c]
	if wait, waits := f.Timers[c]; !has || waits && wait.After.Compare(&rival.origin) <= 0 {
		return all
	}
	timer, begun := f.timersAfter(c, rival.origin)
	if f.Timers[c] = (Wait{After: rival.origin, For: rival.cause, Begun: begun}); begun {
		all = append(all, stuck{origin: timer, cause: rival.cause, behind: c})
	}
	return all
}

// BeforeRivals returns the last origin from which a component's timers may go ahead at present, because of rivals that are moving.
func (s Stops) BeforeRivals(log *ledger.Speculative, waits Waits, c int, now int64) record.Origin {
	last := record.Through(now)
	for origin, cause := range s.rivals(log, waits, c) {
		if cause == graph.None {
			last.Lower(origin)
		}
	}
	return notBefore(last, waits.Resumes[c])
}

// notBefore lets the timers go that are before a turn anyway, and so pass nothing.
func notBefore(origin record.Origin, turn record.Turn) record.Origin {
	if first := turn.Origin(); origin.Compare(&first) < 0 {
		return first
	}
	return origin
}

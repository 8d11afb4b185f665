package stall

import (
	"math"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// Owed marks the components to which a stopped one may yet bring something from the past, whether or not anything waits for that.
// It returns nil if there are none.
func (s Stops) Owed() []bool {
	if s.Graph.Language < graph.ChoicesSince {
		return s.Downstream()
	}
	return s.after(s.Has)
}

// MayStandStill marks the components whose timers can have stood still for some paused ones: those at or behind one and,
// if that leads to a comparison, all that may have had a rival there.
func MayStandStill(g *graph.Graph, paused []int) []bool {
	marked, judged := make([]bool, len(g.Nodes)), shape.Judged(g.Components)
	if slices.ContainsFunc(paused, func(c int) bool { return judged[c] }) {
		copy(marked, judged)
	}
	for _, c := range paused {
		marked[c] = true
	}
	g.Spread(marked)
	return marked
}

// findResume notes the first turn in which anything that is stuck can come out of a component. It follows the component's waits.
func (f *search) findResume(c int, edges []int, own []stuck) {
	first := record.LastOrigin
	add := func(origin record.Origin, known bool) {
		if known && !origin.IsPassing() {
			first.Lower(turnOf(origin))
		}
	}
	for _, s := range own {
		add(s.origin, true)
	}
	for _, edge := range edges {
		turn, known := f.Resumes[f.writer(edge)]
		if add(turn.Origin(), known); f.Values[edge].Begun {
			add(f.waitingFor(edge, new(f.Values[edge].After)))
		}
	}
	if wait := f.Timers[c]; wait.Begun {
		add(f.timersAfter(c, wait.After))
	}
	if first == record.LastOrigin || f.Graph.Language < graph.ChoicesSince {
		return
	}
	// What has been overtaken there will go behind the last call.
	if last := lastTurn(f.log, c); last.Seq != 0 && last.Compare(&first) > 0 && !f.Graph.Bypass(c).Mixed {
		first = first.Behind(&last)
	}
	f.Resumes[c] = first.Turn()
}

// turnOf returns the start of the first turn that a stuck value, or a timer with this bound, can have. None is before the start values.
func turnOf(origin record.Origin) record.Origin {
	switch {
	case origin.Seq == math.MaxInt64:
		return record.Origin{Time: origin.Time + 1, Seq: record.TimerSeq}
	case origin.Seq == 0 || origin.Seq == record.BeginSeq:
		return record.Origin{Time: origin.Time, Carried: origin.Carried, Seq: record.TimerSeq}
	case origin.Depth == math.MaxUint64:
		origin.Tie++
	}
	return origin.Turn().Origin()
}

func lastTurn(log *ledger.Speculative, c int) record.Origin {
	account := &log.Accounts[c]
	return account.Last.Origin().Corrected(&log.View.Clock, account.ClockEpoch)
}

// Straggles reports whether a value is from before the last turn of a join that a path goes round, and that would move it behind that turn.
func Straggles(g *graph.Graph, c int, origin, last *record.Origin) bool {
	bypass := g.Bypass(c)
	return bypass.Bypassed && !bypass.Mixed && g.Language >= graph.ChoicesSince && last.Seq != 0 &&
		origin.Seq != record.BeginSeq && origin.Compare(last) < 0 && !origin.SharesTurn(last)
}

// waitingFor returns the origin of an edge's first value. One that straggles follows what is stuck of the reader's last turn.
func (f *search) waitingFor(edge int, stuck *record.Origin) (origin record.Origin, waits bool) {
	c := f.Graph.Edges[edge].Reader
	last := lastTurn(f.log, c)
	if origin, waits = f.log.Waiting(edge); waits && stuck.SharesTurn(&last) && Straggles(f.Graph, c, &origin, &last) {
		origin = origin.Behind(&last)
	}
	return origin, waits
}

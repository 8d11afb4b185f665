package briefing

import (
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/stall"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A question begins with its kind, and its answer repeats that.
const (
	AboutValues = iota
	AboutTimers
	AboutKeys
)

// Source is what a leader has to answer a runner's questions with.
type Source struct {
	Saved       *ledger.Ledger
	Speculative *ledger.Speculative
	Host        view.Host
	// Held lists the components that take no values, in order.
	Held []int
	// Lasting lists those of them that a plain delay's timers do not wait for.
	Lasting []int
	// Now is the Body's time.
	Now int64
	// Await, unless it is nil, hears that a component waits. It returns a time up to which all that is queued for that outside the program has entered.
	Await func(c int) int64
}

// Answer reports whether the question made sense.
func (s Source) Answer(question []byte) (answer []byte, ok bool) {
	in, log := wire.NewReader(question), s.Speculative
	about := in.Uint()
	switch answer = wire.AppendUints(nil, about); about {
	case AboutTimers:
		return appendTimers(answer, s.Saved, &in, pageBytes)
	case AboutKeys:
		return appendKeys(answer, s.Saved, &in)
	}
	var heads []uint64
	for e, edge := range log.Graph.Edges {
		if head := log.Flows[edge.Stream].Head; head > log.Cursors[e] && s.isHere(edge.Reader) {
			heads = append(heads, uint64(edge.Stream), head)
		}
	}
	answer = wire.AppendUints(wire.AppendUints(answer, uint64(len(heads)/2)), heads...)
	answer = wire.AppendInt(answer, log.LastEntered())
	stops := stall.Stops{Graph: log.Graph, Plan: &log.View.Plan, Paused: s.Held, Lasting: s.Lasting}
	upstream := survey{s, stops, stops.Find(log), stops.Owed(), map[int]record.Origin{}, make([]byte, len(log.Graph.Nodes))}
	for in.More() {
		c := in.Small()
		if c >= len(log.Graph.Nodes) {
			return nil, false
		}
		told, timers, seen := upstream.elsewhere(c)
		if s.Await != nil {
			told.Lower(record.Through(s.Await(c)))
		}
		answer = wire.AppendInt(told.Append(wire.AppendUints(answer, uint64(c))), seen)
		if answer = appendWaits(answer, upstream.waits, c, log); log.Graph.Language >= graph.ChoicesSince {
			answer = upstream.appendResume(wire.AppendInt(answer, timers), c)
		}
	}
	return answer, in.Err() == nil
}

func (s Source) isHere(c int) bool {
	host, _ := s.Speculative.View.Plan.HostOf(c)
	return host == s.Host
}

// survey is what one answer is worked out from.
type survey struct {
	Source
	stops stall.Stops
	waits stall.Waits
	// downstream is what the stops have Owed.
	downstream []bool
	// waiting remembers the origin of the first value on an edge, since each look may take the disk.
	waiting map[int]record.Origin
	// visited is room for elsewhere, with a bit for either place at each component.
	visited []byte
}

// elsewhere returns the earliest origin that is on its way to a component where its host cannot see it, the time up to which
// the timers there have fired, and that of the latest value that it met. It leaves out what cannot go on for now, which the waits allow for.
func (s survey) elsewhere(c int) (earliest record.Origin, timers, seen int64) {
	type place struct {
		c int
		// beyond is set from another host on. Behind a component that does not run it is set for all that are upstream,
		// since a value that is still on its way may yet be parked, and one may still be parked by an earlier answer.
		beyond bool
	}
	log, earliest, timers := s.Speculative, record.Through(s.Now), s.Now
	mayPark := len(s.waits.Values) > 0 || s.downstream != nil && s.downstream[c]
	clear(s.visited)
	for queue := append(make([]place, 0, 64), place{c: c}); len(queue) > 0; queue = queue[1:] {
		at, node, stopped := queue[0], log.Graph.Nodes[queue[0].c], s.stops.Has(queue[0].c)
		if origin, known := stall.BeforeTimers(log, at.c); known && at.beyond && !stopped && !s.waits.Timers[at.c].Begun {
			earliest.Lower(origin)
			timers = min(timers, origin.Time)
		}
		if at.beyond && !stopped && s.isUnwound(at.c) {
			earliest.Lower(record.Through(log.Beginning(at.c) - 1))
		}
		for edge := node.In; edge < node.In+node.Ins; edge++ {
			stream := log.Graph.Edges[edge].Stream
			queued := log.Cursors[edge] < log.Flows[stream].Head
			stuck := stopped || s.waits.Values[edge].Begun || !queued && s.waits.Presents[edge].Begun
			if log.Graph.ClosesLoop(edge) || stuck && queued { // older values may yet come where only a present value is stuck
				continue
			}
			if wait, found := s.waits.Values[edge]; found && queued { // some of those may be parked too
				earliest.Lower(wait.After)
			}
			if origin, waits := s.waitingOn(edge, at.beyond && !stuck); waits {
				seen = max(seen, origin.Now)
				earliest.Lower(origin)
			}
			from := log.Graph.Streams[stream].Owner
			next, bit := place{from, at.beyond || !s.isHere(from) || s.stops.Has(from) || mayPark}, byte(1)
			if next.beyond {
				bit = 2
			}
			if from != at.c && s.visited[from]&bit == 0 {
				s.visited[from], queue = s.visited[from]|bit, append(queue, next)
			}
		}
	}
	return earliest, timers, seen
}

// isUnwound reports whether a component is a clock, or emits a first value, and has yet to take its first step. It may have emitted on its host meanwhile.
func (s survey) isUnwound(c int) bool {
	spec := &s.Speculative.Graph.Components[c]
	return !s.Speculative.Accounts[c].Begun && (spec.Begins || spec.Kind == "interval" || spec.Kind == "schedule" || spec.Kind == "during" && !spec.Plain)
}

func (s survey) waitingOn(edge int, matters bool) (origin record.Origin, waits bool) {
	if !matters {
		return origin, false
	}
	if origin, waits = s.waiting[edge]; !waits {
		if origin, waits = s.Speculative.Waiting(edge); waits {
			s.waiting[edge] = origin
		}
	}
	return origin, waits
}

// appendWaits encodes how far a component's timers may go, and then the values and present values of each edge.
// If anything waits, it adds whether a wait may end, and when a deploy last changed the paths.
func appendWaits(dst []byte, waits stall.Waits, c int, log *ledger.Speculative) []byte {
	g, some, mayEnd := log.Graph, false, false
	add := func(wait stall.Wait, found bool) {
		if dst = wire.AppendBool(dst, found); found {
			dst, some, mayEnd = wait.After.Append(dst), true, mayEnd || wait.MayEnd
		}
	}
	wait, found := waits.Timers[c]
	add(wait, found)
	for edge := range g.Nodes[c].Edges {
		wait, found = waits.Values[edge]
		if add(wait, found); g.Language >= stall.PresentsSince {
			wait, found = waits.Presents[edge]
			add(wait, found)
		}
	}
	if some && g.Language >= stall.OthersSince {
		dst = wire.AppendInt(wire.AppendBool(dst, mayEnd), log.Rewired())
	}
	return dst
}

// appendResume encodes the turn that a component's timers go ahead of, if they do not wait, the last that may do so at present, and the last that has.
func (s survey) appendResume(dst []byte, c int) []byte {
	turn, found := s.waits.Resumes[c]
	if dst = wire.AppendBool(dst, found); found {
		dst = new(turn.Origin()).Append(dst)
		dst = new(s.stops.BeforeRivals(s.Speculative, s.waits, c, s.Now)).Append(dst)
		dst = wire.AppendInt(dst, passedBy(s.Speculative, c, turn))
	}
	return dst
}

package limits

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

const (
	// loopShare of the limit is what a loop may add to a Body that is overfull.
	loopShare = 64
	// While states grow, the whole may grow by growthShare of the limit. That allows for backlogs being measured roughly.
	growthShare = 16
	// heldOverhead is more than a delay adds to each value that it holds.
	heldOverhead = 64
)

// overflow is what a Storage keeps while the Body is well past its limit. Clocks, feedback loops
// and components that make more than they take have no send to refuse, and are paused instead.
type overflow struct {
	marks    record.Overflow
	loops    []graph.Loop
	loggedAt time.Duration
	// piled is the size of all piles at the last decision, and recheck the wait until the next.
	piled   int64
	recheck time.Duration
}

// grown returns the bytes that a loop has added by itself since its mark. Values that came from outside or
// from a backlog were in the Body already, though they take more room in a delay. They were no more than it held.
func grown(mark, now record.LoopMeasure, held int64) int64 {
	grown := now.Bytes - mark.Bytes
	supplied, more := now.Supplied-mark.Supplied, now.Delayed-mark.Delayed
	if bytes := now.DelayedBytes - mark.DelayedBytes; min(bytes, supplied, more) > 0 {
		grown -= min(int64(float64(bytes)*min(1, float64(supplied)/float64(more))), held+heldOverhead*supplied)
	}
	return grown
}

// takeMarks notes how the Body stands as it becomes overfull, unless an earlier leader has.
func (r review) takeMarks(stored int64) {
	o, g := &r.overflow, r.saved.Graph
	if o.marks.Program == g.Hash {
		return
	}
	if o.marks, o.loops = r.speculative.Overflow, g.Loops(); o.marks.Program == g.Hash {
		return
	}
	o.marks = record.Overflow{Program: g.Hash, Peak: stored, States: map[int]record.StateMark{}}
	for c := range g.Nodes {
		if bytes := r.kept(c); bytes > 0 {
			o.marks.States[c] = record.StateMark{Bytes: bytes, Fed: bytes, Taken: r.saved.Taken(c)}
		}
	}
	for _, loop := range o.loops {
		o.marks.Loops = append(o.marks.Loops, r.saved.MeasureLoop(loop))
	}
}

// marksToLog returns them at once when they begin or end, and otherwise now and then.
func (r review) marksToLog(now time.Duration) *record.Overflow {
	o, logged := &r.overflow, r.speculative.Overflow
	if o.marks.Program != logged.Program || now >= o.loggedAt+timing.ExpiryInterval && !reflect.DeepEqual(o.marks, logged) {
		o.loggedAt = now
		return new(o.marks)
	}
	return nil
}

// overfull gives the reason for each component that must wait. They stop later than inputs
// do, because a tick may be what empties a state. A loop stops only while it stays larger than it
// was, so one that is working its values off can bring the Body back under its limit.
func (r review) overfull(limit, stored int64) (reasons map[int]string, lasting []int) {
	g := r.saved.Graph
	if stored < limit+limit/8 {
		r.overflow = overflow{}
		return nil, nil
	}
	r.takeMarks(stored)
	feeds := r.limit.passed() + ", and this feeds what fills it"
	piles, reasons := r.piles(limit, stored), map[int]string{}
	for c, node := range g.Nodes {
		if node.Ins == 0 && r.Blocked[g.Components[c].Name] != "" {
			reasons[c] = feeds
		}
	}
	for i, loop := range r.overflow.loops {
		if grown(r.overflow.marks.Loops[i], r.saved.MeasureLoop(loop), max(r.overflow.marks.Peak, limit+limit/4)) <= limit/loopShare {
			continue
		}
		for c, within := range loop.Within {
			if within && (r.saved.Accounts[c].Timers > 0 || slices.Contains(loop.Delays, c)) {
				reasons[c] = r.limit.passed() + ", and the loop through this keeps adding to it"
			}
		}
	}
	r.overflow.pace(piles)
	stopped := slices.AppendSeq(slices.Clone(r.flooding), maps.Keys(reasons))
	feeders := r.feeders(piles, stopped)
	for _, c := range r.turnCircuit(piles, feeders, stopped) {
		reasons[c] = feeds
	}
	for c := range feeders {
		reasons[c] = feeds
	}
	return reasons, r.lasting(piles, feeders, stopped)
}

// piles lists the backlogs, and the states that are making the Body grow.
func (r review) piles(limit, stored int64) (piles []pile) {
	g, slack := r.saved.Graph, limit/loopShare
	if stored >= limit+limit/4 {
		slack /= int64(len(g.Nodes) + 1) // many small backlogs add up
	}
	for c, node := range g.Nodes {
		for input, from := range g.Components[c].From {
			edge := node.In + input
			stream := g.Edges[edge].Stream
			if r.saved.Backlog(stream) <= slack { // which is quicker to tell
				continue
			}
			if bytes := r.saved.BytesAfter(stream, r.saved.Cursors[edge]); bytes > slack {
				piles = append(piles, pile{writer: from.Component, taker: c, edge: edge, bytes: bytes})
			}
		}
	}
	return append(piles, r.statePiles(limit, stored, slack)...)
}

// statePiles lists the states that are making the Body grow. One that grows as a larger backlog is worked off is what empties it.
func (r review) statePiles(limit, stored, slack int64) (piles []pile) {
	swollen, byItself := r.reviewStates(stored, slack)
	var total, timed int64
	for c, growth := range swollen {
		if total += growth; r.saved.Accounts[c].Timers > 0 {
			timed += growth
		}
	}
	allowed, grown := allowance(limit, r.overflow.marks.Peak), min(total, stored-r.overflow.marks.Peak)
	if grown <= allowed {
		return nil
	}
	for _, c := range slices.Sorted(maps.Keys(swollen)) {
		// To blame a state for another's growth could pause the timers that would undo that.
		if swollen[c] <= allowed/int64(len(swollen)) || r.saved.Accounts[c].Timers == 0 && grown-timed <= allowed {
			continue
		}
		for _, from := range r.saved.Graph.Components[c].From {
			piles = append(piles, pile{writer: from.Component, taker: c, edge: graph.None, bytes: swollen[c]})
		}
	}
	for _, c := range byItself {
		piles = append(piles, pile{writer: c, taker: graph.None, edge: graph.None, bytes: r.kept(c)})
	}
	return piles
}

// allowance is how much states may add to a Body that was marked at peak. Large values take it past an eighth over
// before it can be marked, and that is growth too. A quarter is left in any case, for the roughness of backlogs.
func allowance(limit, peak int64) int64 {
	allowed := limit / growthShare
	if peak >= limit+limit/4 { // it has not grown into this, but has had its limit lowered
		return allowed
	}
	return allowed - min(max(peak-limit-limit/8, 0), allowed*3/4)
}

// kept is the size of a component's state. That includes its outbox and its doubts, which no other component can empty either.
func (r review) kept(c int) int64 {
	bytes := r.saved.Accounts[c].Bytes + r.saved.Doubted(c)
	if outbox := r.saved.Graph.Nodes[c].Outbox; outbox != graph.None {
		bytes += r.saved.BytesAfter(outbox, r.saved.Gone(outbox))
	}
	return r.counted(c, bytes)
}

// reviewStates gives the growth of the states that have grown since the Body became overfull, and lists those that have with no value
// coming in. The others go on, since their own timers may be what empties them.
func (r review) reviewStates(stored, slack int64) (swollen map[int]int64, byItself []int) {
	swollen = map[int]int64{}
	marks := &r.overflow.marks
	states := map[int]record.StateMark{}
	maps.Copy(states, marks.States)
	for c := range r.saved.Accounts {
		mark, bytes := states[c], r.kept(c)
		if taken := r.saved.Taken(c); bytes > 0 && taken != mark.Taken {
			mark.Fed, mark.Taken = bytes, taken
			states[c] = mark
		}
		if bytes > mark.Bytes+slack {
			swollen[c] = bytes - mark.Bytes
		}
		if bytes > mark.Fed+r.limit.bytes/loopShare {
			byItself = append(byItself, c)
		}
	}
	if marks.States = states; len(states) == 0 {
		marks.States = nil // as the log gives it back
	}
	if len(swollen) == 0 {
		marks.Peak = max(marks.Peak, stored)
	}
	return swollen, byItself
}

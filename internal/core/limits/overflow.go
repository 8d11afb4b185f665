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
	for c, account := range r.saved.Accounts {
		if account.Bytes > 0 {
			o.marks.States[c] = record.StateMark{Bytes: account.Bytes, Fed: account.Bytes, Taken: r.saved.Taken(c)}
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
func (r review) overfull(limit, stored int64) map[int]string {
	g := r.saved.Graph
	if stored < limit+limit/8 {
		r.overflow = overflow{}
		return nil
	}
	r.takeMarks(stored)
	feeds := r.limit.passed() + ", and this feeds what fills it"
	reasons := r.emitters(limit, stored, feeds)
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
	return reasons
}

// emitters gives a reason to whatever feeds a backlog, or a state that is still growing. The reader of
// the last such backlog on a path is never among them, so it can always shrink. A loop has no last
// reader, and only what has timers is ever paused there.
func (r review) emitters(limit, stored int64, reason string) map[int]string {
	g, reasons, seen := r.saved.Graph, map[int]string{}, map[int]bool{}
	slack := limit / loopShare
	if stored >= limit+limit/4 {
		slack /= int64(len(g.Nodes) + 1) // many small backlogs add up
	}
	pause := func(c int) bool {
		if seen[c] {
			return false
		}
		if seen[c] = true; !slices.ContainsFunc(r.overflow.loops, func(loop graph.Loop) bool { return loop.Within[c] }) {
			reasons[c] = reason
		}
		return true
	}
	pauseSources := func(c int) {
		for _, from := range g.Components[c].From {
			g.Upstream(from.Component, pause)
		}
	}
	var backlogs []int
	for c, node := range g.Nodes {
		backlog, largest := int64(0), node.Out
		for stream := node.Out; stream < node.Out+node.Outs; stream++ {
			if stream != node.Outbox {
				backlog += r.saved.Backlog(stream)
				if r.saved.Backlog(stream) > r.saved.Backlog(largest) {
					largest = stream
				}
			}
		}
		if backlog > slack {
			backlogs = append(backlogs, largest)
		} else if node.Outbox != graph.None && r.saved.Backlog(node.Outbox)+r.saved.Doubted(c) > slack {
			pauseSources(c) // its own reader or device is what empties it
		}
	}
	swollen, byItself := r.reviewStates(stored, slack)
	// A state that grows as a larger backlog is worked off is what empties the Body.
	if stored > r.overflow.marks.Peak+limit/growthShare {
		for _, c := range swollen {
			pauseSources(c)
		}
		for _, c := range byItself {
			pause(c)
		}
	}
	firm := maps.Clone(reasons)
	clear(seen)
	for _, stream := range backlogs {
		g.Upstream(g.Streams[stream].Owner, pause)
	}
	r.spareAwaited(reasons, firm, backlogs)
	return reasons
}

// reviewStates lists the states that have grown since the Body became overfull, and those that have with no value
// coming in. The others go on, since their own timers may be what empties them.
func (r review) reviewStates(stored, slack int64) (swollen, byItself []int) {
	marks := &r.overflow.marks
	states := map[int]record.StateMark{}
	maps.Copy(states, marks.States)
	for c, account := range r.saved.Accounts {
		mark := states[c]
		if taken := r.saved.Taken(c); account.Bytes > 0 && taken != mark.Taken {
			mark.Fed, mark.Taken = account.Bytes, taken
			states[c] = mark
		}
		if account.Bytes > mark.Bytes+slack {
			swollen = append(swollen, c)
		}
		if account.Bytes > mark.Fed+r.limit.bytes/loopShare {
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

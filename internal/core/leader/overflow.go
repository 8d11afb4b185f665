package leader

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/msg"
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

// overflow is what the leader keeps while the Body is well past its limit. Clocks, feedback loops
// and components that make more than they take have no send to refuse, and are paused instead.
type overflow struct {
	marks    record.Overflow
	loops    []graph.Loop
	loggedAt time.Duration
	holding
}

// holding is what the runners were last told.
type holding struct {
	// held lists the components that must wait. progress rises whenever one of them takes a step all the same.
	held     []int
	progress uint64
	overfull bool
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
func (l *Leader) takeMarks(stored int64) {
	o, g := &l.overflow, l.saved.Graph
	if o.marks.Program == g.Hash {
		return
	}
	if o.marks, o.loops = l.speculative.Overflow, g.Loops(); o.marks.Program == g.Hash {
		return
	}
	o.marks = record.Overflow{Program: g.Hash, Peak: stored, States: map[int]record.StateMark{}}
	for c, account := range l.saved.Accounts {
		if account.Bytes > 0 {
			o.marks.States[c] = record.StateMark{Bytes: account.Bytes, Fed: account.Bytes, Taken: l.saved.Taken(c)}
		}
	}
	for _, loop := range o.loops {
		o.marks.Loops = append(o.marks.Loops, l.saved.MeasureLoop(loop))
	}
}

// logMarks saves them at once when they begin or end, and otherwise now and then.
func (l *Leader) logMarks() {
	o, logged := &l.overflow, l.speculative.Overflow
	if o.marks.Program != logged.Program || l.member.Now >= o.loggedAt+timing.ExpiryInterval && !reflect.DeepEqual(o.marks, logged) {
		o.loggedAt = l.member.Now
		l.decide(record.Command{Overflow: new(o.marks)}, nil)
	}
}

// overfull gives the reason for each component that must wait. They stop later than inputs
// do, because a tick may be what empties a state. A loop stops only while it stays larger than it
// was, so one that is working its values off can bring the Body back under its limit.
func (l *Leader) overfull(limit, stored int64) map[int]string {
	g := l.saved.Graph
	defer l.logMarks()
	if stored < limit+limit/8 {
		l.overflow = overflow{holding: l.overflow.holding}
		return nil
	}
	l.takeMarks(stored)
	feeds := l.limit.passed() + ", and this feeds what fills it"
	reasons := l.emitters(limit, stored, feeds)
	for c, node := range g.Nodes {
		if node.Ins == 0 && l.blocked[g.Components[c].Name] != "" {
			reasons[c] = feeds
		}
	}
	for i, loop := range l.overflow.loops {
		if grown(l.overflow.marks.Loops[i], l.saved.MeasureLoop(loop), max(l.overflow.marks.Peak, limit+limit/4)) <= limit/loopShare {
			continue
		}
		for c, within := range loop.Within {
			if within && (l.saved.Accounts[c].Timers > 0 || slices.Contains(loop.Delays, c)) {
				reasons[c] = l.limit.passed() + ", and the loop through this keeps adding to it"
			}
		}
	}
	return reasons
}

// emitters gives a reason to whatever feeds a backlog, or a state that is still growing. The reader of
// the last such backlog on a path is never among them, so it can always shrink. A loop has no last
// reader, and only what has timers is ever paused there.
func (l *Leader) emitters(limit, stored int64, reason string) map[int]string {
	g, reasons, seen := l.saved.Graph, map[int]string{}, map[int]bool{}
	slack := limit / loopShare
	if stored >= limit+limit/4 {
		slack /= int64(len(g.Nodes) + 1) // many small backlogs add up
	}
	pause := func(c int) bool {
		if seen[c] {
			return false
		}
		if seen[c] = true; !slices.ContainsFunc(l.overflow.loops, func(loop graph.Loop) bool { return loop.Within[c] }) {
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
				backlog += l.saved.Backlog(stream)
				if l.saved.Backlog(stream) > l.saved.Backlog(largest) {
					largest = stream
				}
			}
		}
		if backlog > slack {
			backlogs = append(backlogs, largest)
		} else if node.Outbox != graph.None && l.saved.Backlog(node.Outbox)+l.saved.Doubted(c) > slack {
			pauseSources(c) // its own reader or device is what empties it
		}
	}
	swollen, byItself := l.reviewStates(stored, slack)
	// A state that grows as a larger backlog is worked off is what empties the Body.
	if stored > l.overflow.marks.Peak+limit/growthShare {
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
	l.spareAwaited(reasons, firm, backlogs)
	return reasons
}

// reviewStates lists the states that have grown since the Body became overfull, and those that have with no value
// coming in. The others go on, since their own timers may be what empties them.
func (l *Leader) reviewStates(stored, slack int64) (swollen, byItself []int) {
	marks := &l.overflow.marks
	states := map[int]record.StateMark{}
	maps.Copy(states, marks.States)
	for c, account := range l.saved.Accounts {
		mark := states[c]
		if taken := l.saved.Taken(c); account.Bytes > 0 && taken != mark.Taken {
			mark.Fed, mark.Taken = account.Bytes, taken
			states[c] = mark
		}
		if account.Bytes > mark.Bytes+slack {
			swollen = append(swollen, c)
		}
		if account.Bytes > mark.Fed+l.limit.bytes/loopShare {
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

// withholds reports whether a claim would let an effect that is paused bring in more answers, or more failures if those are its reason.
func (l *Leader) withholds(claim *record.Claim) bool {
	if claim == nil || l.paused[claim.Component] == "" {
		return false
	}
	c, found := l.speculative.Graph.Index(claim.Component)
	if !found {
		return false
	}
	node := l.speculative.Graph.Nodes[c]
	return (node.Inbox != graph.None || slices.Contains(l.flooding, c)) && node.Outbox != graph.None && claim.Seq > l.speculative.Flows[node.Outbox].Claimed
}

// hold tells the runners which components must wait.
func (l *Leader) hold(reasons map[int]string) {
	held, paused, progress := slices.Sorted(maps.Keys(reasons)), map[string]string{}, uint64(0)
	for c, reason := range reasons {
		paused[l.saved.Graph.Components[c].Name] = reason
		progress += l.saved.Taken(c) + l.saved.Accounts[c].Version
	}
	overfull := !l.overflow.marks.Program.IsZero()
	moved := progress != l.overflow.progress || overfull != l.overflow.overfull
	l.paused, l.overflow.holding = paused, holding{held, progress, overfull}
	for _, link := range l.servers {
		link.tellHeld(moved)
	}
}

// tellHeld tells the runner of a change. With again it does so anyway, so that the runner asks anew what waits for those that are held.
func (link *streamServer) tellHeld(again bool) {
	l := link.leader
	if l.running == 0 || link.epoch != l.running || !again && slices.Equal(link.held, l.overflow.held) {
		return
	}
	link.held = l.overflow.held
	var held []uint64
	for _, c := range link.held {
		held = append(held, uint64(c))
	}
	link.PutUints(msg.DownHold, link.epoch, held...)
}

package leader

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/msg"
)

// loopShare of the limit is what a loop may add to a Body that is overfull.
const loopShare = 64

// overflow is what the leader keeps while the Body is well past its limit. Clocks, feedback loops
// and components that make more than they take have no send to refuse, and are paused instead.
type overflow struct {
	graph *ledger.Graph
	loops []watchedLoop
	// states holds the size of each component's state when the Body became overfull.
	states []int64
}

// watchedLoop is a loop, and its measure when the Body became overfull.
type watchedLoop struct {
	ledger.Loop
	mark ledger.LoopMeasure
}

// grown returns the bytes that the loop has added by itself since its mark. Values that came from
// outside or from a backlog were in the Body already, though they take more room in a delay.
func (w *watchedLoop) grown(now ledger.LoopMeasure) int64 {
	grown := now.Bytes - w.mark.Bytes
	supplied, more := now.Supplied-w.mark.Supplied, now.Delayed-w.mark.Delayed
	if bytes := now.DelayedBytes - w.mark.DelayedBytes; min(bytes, supplied, more) > 0 {
		grown -= int64(float64(bytes) * min(1, float64(supplied)/float64(more)))
	}
	return grown
}

// overfull gives the reason for each component that must wait. They stop later than inputs
// do, because a tick may be what empties a state. A loop stops only while it stays larger than it
// was, so one that is working its values off can bring the Body back under its limit.
func (l *Leader) overfull(limit, stored int64) map[int]string {
	graph := l.saved.Graph
	if stored < limit+limit/8 {
		l.overflow = overflow{}
		return nil
	}
	if l.overflow.graph != graph {
		l.overflow = overflow{graph: graph}
		for _, account := range l.saved.Accounts {
			l.overflow.states = append(l.overflow.states, account.Bytes)
		}
		for _, loop := range graph.Loops() {
			l.overflow.loops = append(l.overflow.loops, watchedLoop{loop, l.saved.MeasureLoop(loop)})
		}
	}
	feeds := l.limit.passed() + ", and this feeds what fills it"
	reasons := l.emitters(limit, stored, feeds)
	for c, node := range graph.Nodes {
		if node.Ins == 0 && l.blocked[graph.Components[c].Name] != "" {
			reasons[c] = feeds
		}
	}
	for _, loop := range l.overflow.loops {
		if loop.grown(l.saved.MeasureLoop(loop.Loop)) > limit/loopShare {
			for _, c := range loop.Delays {
				reasons[c] = l.limit.passed() + ", and the loop through this keeps adding to it"
			}
		}
	}
	return reasons
}

// emitters gives a reason to whatever feeds a backlog, or a state that is still growing. The reader of
// the last such backlog on a path is never among them, so it can always shrink. A loop has no last
// reader, and only its delays are ever paused.
func (l *Leader) emitters(limit, stored int64, reason string) map[int]string {
	graph, reasons, seen := l.saved.Graph, map[int]string{}, map[int]bool{}
	slack := limit / loopShare
	if stored >= limit+limit/4 {
		slack /= int64(len(graph.Nodes) + 1) // many small backlogs add up
	}
	pause := func(c int) bool {
		if seen[c] {
			return false
		}
		if seen[c] = true; !slices.ContainsFunc(l.overflow.loops, func(loop watchedLoop) bool { return loop.Within[c] }) {
			reasons[c] = reason
		}
		return true
	}
	for c, node := range graph.Nodes {
		var backlog int64
		for stream := node.Out; stream < node.Out+node.Outs; stream++ {
			backlog += l.saved.Backlog(stream)
		}
		if backlog > slack {
			graph.Upstream(c, pause)
		} else if l.saved.Accounts[c].Bytes > l.overflow.states[c]+slack { // its own timers may be what empties it
			for _, from := range graph.Components[c].From {
				graph.Upstream(from.Component, pause)
			}
		}
	}
	return reasons
}

// hold tells the runners which components must wait.
func (l *Leader) hold(reasons map[int]string) {
	var held []uint64
	paused := map[string]string{}
	for c, reason := range reasons {
		held, paused[l.saved.Graph.Components[c].Name] = append(held, uint64(c)), reason
	}
	slices.Sort(held)
	l.paused = paused
	for _, link := range l.servers {
		if l.running != 0 && link.epoch == l.running && !slices.Equal(link.held, held) {
			link.held = held
			link.PutUints(msg.DownHold, link.epoch, held...)
		}
	}
}

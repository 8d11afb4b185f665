package leader

import (
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/msg"
)

// loopShare of the limit is what a loop may add to a Body that is overfull.
const loopShare = 64

// overflow is what the leader keeps while the Body is well past its limit. Clocks and feedback loops
// feed themselves, so there is no send to refuse, and they are paused instead.
type overflow struct {
	graph *ledger.Graph
	loops []watchedLoop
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

// selfFed gives the reason for each component that must wait. They stop later than inputs
// do, because a tick may be what empties a state. A loop stops only while it stays larger than it
// was, so one that is working its values off can bring the Body back under its limit.
func (l *Leader) selfFed(limit, stored int64) map[int]string {
	graph := l.saved.Graph
	if stored < limit+limit/8 {
		l.overflow = overflow{}
		return nil
	}
	if l.overflow.graph != graph {
		l.overflow = overflow{graph: graph}
		for _, loop := range graph.Loops() {
			l.overflow.loops = append(l.overflow.loops, watchedLoop{loop, l.saved.MeasureLoop(loop)})
		}
	}
	reasons := map[int]string{}
	for c, node := range graph.Nodes {
		if node.Ins == 0 && l.blocked[graph.Components[c].Name] != "" {
			reasons[c] = fmt.Sprintf("the Body is over its limit of %d MiB, and this feeds what fills it", limit>>20)
		}
	}
	for _, loop := range l.overflow.loops {
		if loop.grown(l.saved.MeasureLoop(loop.Loop)) > limit/loopShare {
			for _, c := range loop.Delays {
				reasons[c] = fmt.Sprintf("the Body is over its limit of %d MiB, and the loop through this keeps adding to it", limit>>20)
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
	for _, link := range l.downlinks {
		if l.running != 0 && link.epoch == l.running && !slices.Equal(link.held, held) {
			link.held = held
			link.PutUints(msg.DownHold, link.epoch, held...)
		}
	}
}

package ledger

import (
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// MeasureLoop measures a loop of the ledger's program.
func (l *Ledger) MeasureLoop(loop graph.Loop) (m record.LoopMeasure) {
	for _, c := range loop.Reach {
		m.Bytes += l.Holding(c)
	}
	for _, edge := range loop.Entries {
		m.Supplied += int64(l.Cursors[edge])
	}
	for _, edge := range loop.Inner {
		m.Supplied -= int64(l.Flows[l.Graph.Edges[edge].Stream].Head - l.Cursors[edge])
	}
	for _, c := range loop.Delays {
		m.Delayed += int64(l.Taken(c)) - int64(l.Flows[l.Graph.Nodes[c].Out].Head)
		m.DelayedBytes += l.Accounts[c].Bytes
	}
	return m
}

// Holding is the bytes of a component's state and timers, and of the values that wait in its streams or are in doubt.
func (l *Ledger) Holding(c int) int64 {
	node, bytes := l.Graph.Nodes[c], l.Accounts[c].Bytes+l.Doubted(c)
	for stream := node.Out; stream < node.Out+node.Outs; stream++ {
		bytes += l.Backlog(stream)
	}
	if node.Inbox != graph.None {
		bytes += l.Backlog(node.Inbox)
	}
	return bytes
}

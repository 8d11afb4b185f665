package ledger

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// Overflow is how a Body stood when it went well past its limit, and is zero while it is not. The leader measures
// growth from there, and keeps it in the log so that the next leader does not allow as much again. It is never modified.
type Overflow struct {
	Program ident.Hash `json:"program,omitzero"`
	// Peak is the most that the Body stored before any state had grown.
	Peak   int64             `json:"peak,omitempty"`
	States map[int]StateMark `json:"states,omitempty"`
	Loops  []LoopMeasure     `json:"loops,omitempty"`
}

// StateMark is the size of a component's state then, and when it was first seen to have Taken so many values.
type StateMark struct {
	Bytes int64  `json:"b,omitempty"`
	Fed   int64  `json:"f,omitempty"`
	Taken uint64 `json:"t,omitempty"`
}

// Taken counts the values that a component has consumed.
func (b *Metadata) Taken(c int) (count uint64) {
	for edge := range b.Graph.Nodes[c].edges {
		count += b.Cursors[edge]
	}
	return count
}

// Loop is a set of components whose values can all reach each other.
type Loop struct {
	// Delays are those that keep values until a timer fires. Every way round passes through one.
	Delays []int
	// Within is set for each component of the loop.
	Within map[int]bool
	// reach holds the loop and all that it feeds. entries are the edges that lead into the loop,
	// and inner those within it.
	reach, entries, inner []int
}

// Loops returns the program's feedback loops.
func (g *Graph) Loops() (loops []Loop) {
	found := make([]bool, len(g.Nodes))
	for c := range g.Nodes {
		if !found[c] && g.readsAhead(c) {
			loops = append(loops, g.loopThrough(c, found))
		}
	}
	return loops
}

// readsAhead reports whether a component closes a loop. All others follow those that they read.
func (g *Graph) readsAhead(c int) bool {
	return slices.ContainsFunc(g.Components[c].From, func(link shape.Link) bool { return link.Component >= c })
}

// loopThrough returns the loop that a component is in, and marks its members as found.
func (g *Graph) loopThrough(first int, found []bool) (loop Loop) {
	fed, within := map[int]bool{first: true}, map[int]bool{}
	loop.reach, loop.Within = []int{first}, within
	for i := 0; i < len(loop.reach); i++ {
		node := g.Nodes[loop.reach[i]]
		for _, stream := range g.Streams[node.Out : node.Out+node.Outs] {
			for _, edge := range stream.Readers {
				if reader := g.Edges[edge].Reader; !fed[reader] {
					fed[reader], loop.reach = true, append(loop.reach, reader)
				}
			}
		}
	}
	g.Upstream(first, func(c int) bool {
		unseen := fed[c] && !within[c]
		within[c] = fed[c]
		return unseen
	})
	for _, c := range loop.reach {
		if !within[c] {
			continue
		}
		if found[c] = true; g.readsAhead(c) || g.Components[c].Kind == "delay" {
			loop.Delays = append(loop.Delays, c)
		}
		for edge := g.Nodes[c].In; edge < g.Nodes[c].In+g.Nodes[c].Ins; edge++ {
			if within[g.Streams[g.Edges[edge].Stream].Owner] {
				loop.inner = append(loop.inner, edge)
			} else {
				loop.entries = append(loop.entries, edge)
			}
		}
	}
	return loop
}

// LoopMeasure is where a Loop stands. Its counts of values mean something only as differences.
type LoopMeasure struct {
	// Bytes is held by the loop and all that it feeds, and DelayedBytes of that is in its delays.
	Bytes, DelayedBytes int64
	// Delayed counts the values in its delays. Supplied counts those that have come into the loop,
	// less those that wait on its connections. Unless the loop makes more, Delayed rises no faster.
	Delayed, Supplied int64
}

// MeasureLoop measures a loop of the ledger's program.
func (l *Ledger) MeasureLoop(loop Loop) (m LoopMeasure) {
	for _, c := range loop.reach {
		m.Bytes += l.Holding(c)
	}
	for _, edge := range loop.entries {
		m.Supplied += int64(l.Cursors[edge])
	}
	for _, edge := range loop.inner {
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
	if node.Inbox != None {
		bytes += l.Backlog(node.Inbox)
	}
	return bytes
}

package judge

import (
	"github.com/hearthnet/bodyline/internal/core/graph"
)

// KeptErrors is how many values the error stream keeps until the record KeepReports.
const KeptErrors = 100_000

// Gone returns the last value of a stream that need not be kept.
func (b *Metadata) Gone(stream int) uint64 {
	floor, head := max(b.Consumed(stream), b.Flows[stream].Dropped), b.Flows[stream].Head
	var keep uint64
	switch {
	case stream == graph.ErrorStream && !b.KeepsReports:
		keep = KeptErrors
	case stream != graph.ErrorStream && b.Expires(stream) && !b.AwaitsScreen(stream):
		keep = b.Graph.Components[b.Graph.Streams[stream].Owner].KeepCount
	}
	if keep > 0 && head > keep {
		floor = max(floor, head-keep)
	}
	return floor
}

// Unpassed is how far a component's first port and its failures are behind its links, leaving out those that only steer it.
func (b *Metadata) Unpassed(c int) int64 {
	node, spec := b.Graph.Nodes[c], &b.Graph.Components[c]
	count := -int64(b.Accounts[c].Failed)
	for link := range spec.From {
		if spec.Slot(link) == "" {
			count += int64(b.Cursors[node.In+link])
		}
	}
	if len(spec.Ports) > 0 {
		count -= int64(b.Flows[node.Out].Head)
	}
	return count
}

// Behind marks the components that values wait for, or further up.
func (b *Metadata) Behind() []bool {
	behind := make([]bool, len(b.Graph.Nodes))
	for e, edge := range b.Graph.Edges {
		behind[edge.Reader] = behind[edge.Reader] || b.HasWaiting(e)
	}
	b.Graph.Spread(behind)
	return behind
}

// HasWaiting reports whether values are queued on an edge.
func (b *Metadata) HasWaiting(edge int) bool {
	return b.Cursors[edge] < b.Flows[b.Graph.Edges[edge].Stream].Head
}

// Taken counts the values that a component has consumed.
func (b *Metadata) Taken(c int) (count uint64) {
	for edge := range b.Graph.Nodes[c].Edges {
		count += b.Cursors[edge]
	}
	return count
}

// Consumed returns the last value of a stream that no reader still needs.
func (b *Metadata) Consumed(stream int) uint64 {
	if b.Graph.IsOutbox(stream) {
		return b.Flows[stream].Acked
	}
	floor := b.Flows[stream].Head
	for _, edge := range b.Graph.ReadersOf(stream) {
		floor = min(floor, b.Cursors[edge])
	}
	return floor
}

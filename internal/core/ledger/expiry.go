package ledger

import (
	"sync"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// OutlivedInQueues returns what the outputs that have no host would not keep at the time now, of the values that wait for them.
func (l *Ledger) OutlivedInQueues(now int64) (expiries []record.Expiry) {
	handedOver := sync.OnceValue(l.Handover)
	for c := range l.Graph.Components {
		output, outbox := &l.Graph.Components[c], l.Graph.Nodes[c].Outbox
		if outbox == graph.None || output.KeepCount == 0 && output.KeepFor == 0 || !l.Expires(outbox) || !l.Unplaced(c) {
			continue
		}
		for edge := range l.Graph.Nodes[c].Edges {
			stream, gone := l.Graph.Edges[edge].Stream, l.Cursors[edge]
			if head := l.Flows[stream].Head; output.KeepCount > 0 {
				gone = max(gone, head-min(head, output.KeepCount))
			} else {
				gone = l.skipWhile(stream, gone, func(chunk record.Chunk) bool { return l.olderThan(chunk, now-int64(output.KeepFor)) })
			}
			if gone > l.Cursors[edge] {
				owed := handedOver().Owes(c, l.Accounts[c].Version, edge-l.Graph.Nodes[c].In)
				expiries = append(expiries, record.Expiry{Flow: l.Flows[outbox].ID, Queue: l.Flows[stream].ID, Through: gone, Presents: owed > 0, MoreCalls: uint64(max(owed-1, 0))})
			}
		}
	}
	return expiries
}

// Outlived returns what Gone should be at the time now. It changes nothing.
func (l *Ledger) Outlived(stream int, now int64) uint64 {
	gone := l.Gone(stream)
	if gone >= l.Flows[stream].Head || !l.Expires(stream) {
		return gone
	}
	keep := l.View.Settings.ErrorsKeep
	if stream != graph.ErrorStream { // Gone has applied an output's count already
		keep = view.Keep{For: l.Graph.Components[l.Graph.Streams[stream].Owner].KeepFor}
	}
	if head := l.Flows[stream].Head; keep.Count > 0 {
		gone = max(gone, head-min(head, keep.Count))
	}
	return l.skipWhile(stream, gone, func(chunk record.Chunk) bool { return keep.For > 0 && l.olderThan(chunk, now-int64(keep.For)) })
}

func (l *Ledger) olderThan(chunk record.Chunk, moment int64) bool {
	return l.View.Clock.Corrected(chunk.Time, chunk.Epoch) < moment
}

// skipWhile returns the last value, from after on, before the first chunk that is to stay.
func (l *Ledger) skipWhile(stream int, after uint64, drop func(record.Chunk) bool) uint64 {
	gone, head := after, l.Flows[stream].Head
	for gone < head {
		// Values that are missing here are those that this replica expired by itself, before format 3.
		switch found := l.ReadAsWritten(stream, gone+1, 1, nil); {
		case l.err != nil:
			return after
		case len(found) == 0:
			return head
		case !drop(found[0]):
			return max(gone, found[0].First-1)
		default:
			gone = found[0].Last()
		}
	}
	return gone
}

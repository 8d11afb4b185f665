package ledger

import (
	"slices"
	"sync"

	"github.com/hearthnet/bodyline/internal/core/blob"
)

// An outbox lets values go for their age, and the error stream for their bulk, only by a record.
// A replica that decided it alone would free what the others still name.

// Expiry lets go of the values of one Flow, up to Through.
type Expiry struct {
	Flow    uint64 `json:"flow"`
	Through uint64 `json:"through"`
	// Queue, if set, is the Flow that Through counts in: one whose values wait for an output that has no host.
	Queue uint64 `json:"queue,omitempty"`
	// Presents is set if the present values that the output is still owed are older, and so go too.
	Presents bool `json:"presents,omitempty"`
}

// expire passes over a flow that a deploy has discarded since the leader looked.
func (b *Metadata) expire(expiries []Expiry) {
	for _, e := range expiries {
		switch stream := slices.IndexFunc(b.Flows, func(f Flow) bool { return f.ID == e.Flow }); {
		case stream < 0 || !b.expires(stream):
		case e.Queue != 0:
			b.expireQueue(stream, e)
		default:
			flow := &b.Flows[stream]
			flow.Dropped = max(flow.Dropped, min(e.Through, flow.Head))
			b.troubleEdits++
		}
	}
}

// expireQueue takes the step that the output would have, for values that its keep would have dropped at once.
// They get their numbers, so a reader is told that it missed them. What the outbox holds is older still.
func (b *Metadata) expireQueue(outbox int, e Expiry) {
	c, flow := b.Graph.Streams[outbox].Owner, &b.Flows[outbox]
	if outbox == ErrorStream || !b.Unplaced(c) {
		return
	}
	for edge := range b.Graph.Nodes[c].edges {
		if queue := b.Flows[b.Graph.Edges[edge].Stream]; queue.ID == e.Queue && min(e.Through, queue.Head) > b.Cursors[edge] {
			count := min(e.Through, queue.Head) - b.Cursors[edge]
			b.Cursors[edge], flow.Head = b.Cursors[edge]+count, flow.Head+count
			flow.Dropped = flow.Head
			if b.Steps++; e.Presents {
				b.Accounts[c].Version++
			}
		}
	}
}

// Unplaced reports whether the plan is for the deployed program, and has no host for one of its components.
func (b *Metadata) Unplaced(c int) bool {
	_, placed := b.View.Plan.HostOf(c)
	return !placed && b.View.Plan.Program == b.View.Program
}

// OutlivedInQueues returns what the outputs that have no host would not keep at the time now, of the values that wait for them.
func (l *Ledger) OutlivedInQueues(now int64) (expiries []Expiry) {
	handedOver := sync.OnceValue(l.Handover)
	for c := range l.Graph.Components {
		output, outbox := &l.Graph.Components[c], l.Graph.Nodes[c].Outbox
		if outbox == None || output.KeepCount == 0 && output.KeepFor == 0 || !l.expires(outbox) || !l.Unplaced(c) {
			continue
		}
		for edge := range l.Graph.Nodes[c].edges {
			stream, gone := l.Graph.Edges[edge].Stream, l.Cursors[edge]
			if head := l.Flows[stream].Head; output.KeepCount > 0 {
				gone = max(gone, head-min(head, output.KeepCount))
			} else {
				gone = l.skipWhile(stream, gone, func(chunk Chunk) bool { return l.olderThan(chunk, now-int64(output.KeepFor)) })
			}
			if gone > l.Cursors[edge] {
				owed := handedOver().Owes(c, l.Accounts[c].Version, edge-l.Graph.Nodes[c].In)
				expiries = append(expiries, Expiry{Flow: l.Flows[outbox].ID, Queue: l.Flows[stream].ID, Through: gone, Presents: owed})
			}
		}
	}
	return expiries
}

func (b *Metadata) expires(stream int) bool { return b.Graph.IsOutbox(stream) && !b.isEffect(stream) }

// Gone returns the last value of a stream that is no longer kept.
func (b *Metadata) Gone(stream int) uint64 { return b.floor(stream) }

// Outlived returns what Gone should be at the time now. It changes nothing.
func (l *Ledger) Outlived(stream int, now int64) uint64 {
	gone := l.floor(stream)
	if gone >= l.Flows[stream].Head || !l.expires(stream) {
		return gone
	}
	if stream == ErrorStream {
		return l.ErrorsBeyond(keptErrorBytes)
	}
	keepFor := int64(l.Graph.Components[l.Graph.Streams[stream].Owner].KeepFor)
	return l.skipWhile(stream, gone, func(chunk Chunk) bool { return keepFor > 0 && l.olderThan(chunk, now-keepFor) })
}

// ErrorsBeyond returns the last failure that must go for the error stream to hold no more than so many bytes.
// The newest stays, and so do those that share a chunk with one that fits.
func (l *Ledger) ErrorsBeyond(bytes int64) uint64 {
	excess, measured := l.namedBacklog(ErrorStream)-bytes, false
	return l.skipWhile(ErrorStream, l.floor(ErrorStream), func(chunk Chunk) (drop bool) {
		if !measured { // some of the first chunk may be gone already
			measured, excess = true, excess+int64(len(chunk.Values))+l.plainBytesAfter(ErrorStream, chunk.Last())
		}
		ref, _ := blob.First(chunk.Values)
		size := int64(len(chunk.Values) + ref.Bytes())
		drop, excess = excess > size-size/int64(chunk.Count) && chunk.Last() < l.Flows[ErrorStream].Head, excess-size
		return drop
	})
}

func (l *Ledger) olderThan(chunk Chunk, moment int64) bool {
	return l.View.Clock.Corrected(chunk.Time, chunk.Epoch) < moment
}

// skipWhile returns the last value, from after on, before the first chunk that is to stay.
func (l *Ledger) skipWhile(stream int, after uint64, drop func(Chunk) bool) uint64 {
	gone, head := after, l.Flows[stream].Head
	for gone < head {
		// Values that are missing here are those that this replica expired by itself, before format 3.
		switch found := l.readAsWritten(stream, gone+1, 1, nil); {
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

package ledger

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blob"
)

// An outbox lets values go for their age, and the error stream for their bulk, only by a record.
// A replica that decided it alone would free what the others still name.

// Expiry lets go of the values of one Flow, up to Through.
type Expiry struct {
	Flow    uint64 `json:"flow"`
	Through uint64 `json:"through"`
}

// expire passes over a flow that a deploy has discarded since the leader looked.
func (b *Metadata) expire(expiries []Expiry) {
	for _, e := range expiries {
		if stream := slices.IndexFunc(b.Flows, func(f Flow) bool { return f.ID == e.Flow }); stream >= 0 && b.expires(stream) {
			flow := &b.Flows[stream]
			flow.Dropped = max(flow.Dropped, min(e.Through, flow.Head))
			b.troubleEdits++
		}
	}
}

func (b *Metadata) expires(stream int) bool { return b.Graph.IsOutbox(stream) && !b.isEffect(stream) }

// Gone returns the last value of a stream that is no longer kept.
func (b *Metadata) Gone(stream int) uint64 { return b.floor(stream) }

// Outlived returns what Gone should be at the time now. It changes nothing.
func (l *Ledger) Outlived(stream int, now int64) uint64 {
	gone, head := l.floor(stream), l.Flows[stream].Head
	if gone >= head || !l.expires(stream) {
		return gone
	}
	var keepFor, excess int64
	if stream == ErrorStream {
		excess = l.Backlog(stream) - keptErrorBytes
	} else {
		keepFor = int64(l.Graph.Components[l.Graph.Streams[stream].Owner].KeepFor)
	}
	for gone < head {
		found := l.readAsWritten(stream, gone+1, 1, nil)
		if l.err != nil {
			return l.floor(stream)
		}
		// Values that are missing here are those that this replica expired by itself, before format 3.
		if len(found) == 0 {
			return head
		}
		oldest := found[0]
		if excess <= 0 && (keepFor == 0 || l.View.Clock.Corrected(oldest.Time, oldest.Epoch) >= now-keepFor) {
			return max(gone, oldest.First-1)
		}
		ref, _ := blob.First(oldest.Values)
		gone, excess = oldest.Last(), excess-int64(len(oldest.Values)+ref.Bytes())
	}
	return gone
}

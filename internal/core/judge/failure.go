package judge

import (
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// AppendFailures adds to the error stream, and counts each failure against its component.
func (b *Metadata) AppendFailures(failures []byte) {
	b.AppendValues(graph.ErrorStream, failures)
	for text := range wire.Each(failures) {
		if ref, ok := blob.Read(text); ok {
			text = ref.Head
		}
		component, cause, _ := record.Blame(text)
		if c, known := b.Graph.Index(component); known {
			b.Accounts[c].Failed++
		}
		b.Failing = b.Failing.Add(record.Trouble{Kind: record.Failed, Component: component, Count: 1, Cause: record.Clip(cause), Since: b.Time})
	}
}

// DroppedFailures counts the values that the error stream has let go, and that the owner has
// neither read past nor dismissed.
func (b *Metadata) DroppedFailures() uint64 {
	seen := max(b.Flows[graph.ErrorStream].Acked, b.DismissedErrors)
	return max(b.Gone(graph.ErrorStream), seen) - seen
}

package judge

import (
	"fmt"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// UnreadFailures says whose failures fill the error stream, so that the leader can pause those components and no others.
type UnreadFailures struct {
	// Bytes has, by component, the size of the failures that follow value After. None of those had been read at the last one.
	// The count begins afresh once any is, and at a deploy, which may have mended the component.
	After uint64           `json:"after,omitempty"`
	Bytes map[string]int64 `json:"bytes,omitempty"`
}

// AppendFailures adds to the error stream, and counts each failure against its component.
func (b *Metadata) AppendFailures(failures []byte) { b.appendFailures(failures, nil) }

// appendFailures is given an Ack's Explains, and returns the cause for each of those values.
// A failure that explains a doubt is no trouble of its own, so that settling the doubt is enough.
func (b *Metadata) appendFailures(failures []byte, explains map[int]uint64) (causes map[uint64]string) {
	if len(explains) > 0 {
		causes = map[uint64]string{}
	}
	if b.KeepsReports && len(failures) > 0 && (len(b.Unread.Bytes) == 0 || b.Gone(graph.ErrorStream) > b.Unread.After) {
		b.Unread = UnreadFailures{After: b.Flows[graph.ErrorStream].Head}
	}
	b.AppendValues(graph.ErrorStream, failures)
	position := 0
	for text := range wire.Each(failures) {
		size, call := len(text), ""
		if ref, ok := blob.Read(text); ok {
			text, size, call = ref.Head, size+ref.Bytes(), record.NamedCall(ref.Head)
		} else {
			_, call = record.ReadFailedCall(text, b.Graph)
		}
		component, cause, _ := record.Blame(text)
		if c, known := b.Graph.Index(component); known {
			b.Accounts[c].Failed++
			b.countUnread(component, size)
		}
		b.hearFailure(component, cause)
		b.noteSetback(call, component, cause)
		if seq, doubted := explains[position]; doubted {
			causes[seq] = fmt.Sprintf("%.200s", cause) // there may be thousands, and the error stream has the rest
		} else {
			b.Failing = b.Failing.Add(record.Trouble{Kind: record.Failed, Component: component, Count: 1, Cause: record.Clip(cause), Since: b.Time})
		}
		position++
	}
	return causes
}

func (b *Metadata) countUnread(component string, size int) {
	if !b.KeepsReports {
		return
	}
	if b.Unread.Bytes == nil {
		b.Unread.Bytes = map[string]int64{}
	}
	b.Unread.Bytes[component] += int64(size)
}

// DroppedFailures counts the values that the error stream has let go, and that the owner has
// neither read past nor dismissed.
func (b *Metadata) DroppedFailures() uint64 {
	seen := max(b.Flows[graph.ErrorStream].Acked, b.DismissedErrors)
	return max(b.Gone(graph.ErrorStream), seen) - seen
}

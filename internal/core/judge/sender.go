package judge

import (
	"math"
	"math/bits"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/prefetch"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Bounds on duplicate tracking. None of it expires by time.
const (
	maxSkippedRanges   = 4096
	maxSenderNameBytes = 200
)

// applySend appends the values past the sender's cursor, so a retry through any host adds nothing.
func (b *Metadata) applySend(kind uint64, r *wire.Reader) *record.Rejection {
	send := record.ReadSendFields(kind, r)
	if r.Err() != nil || send.Count == 0 || send.First <= send.After || send.First > math.MaxInt64 {
		return record.ErrMalformed
	}
	sender := b.Sender(send.Sender)
	if sender == nil {
		return record.Reject(record.Superseded, "the sender was closed, evicted or opened again elsewhere")
	}
	prefetch.Note(&b.Habit, sender)
	if send.Last() <= sender.Cursor {
		return nil
	}
	in := b.inputOf(sender)
	if in.component == graph.None || !sender.Source && !in.open || in.tag != send.TypeTag {
		return record.Reject(record.Superseded, "a deploy removed %s or changed its type", sender.Input)
	}
	if gap := send.Gap(sender.Cursor); gap != nil {
		return gap
	}
	last, ok := record.CheckValues(send.Values, send.Count, shape.MaxValueBytes, false)
	if !ok {
		return record.Reject(record.Invalid, "a value is malformed, or larger than the limit of %d MiB", shape.MaxValueBytes>>20)
	}
	b.unshelve(sender)
	if send.First > sender.Cursor+1 {
		sender.skipTo(send.First - 1)
	}
	known := int(sender.Cursor + 1 - send.First)
	values := wire.Skip(send.Values, known)
	b.appendChecked(in.inbox, send.Count-known, values, last)
	if sender.By != "" {
		b.shelf.Sign(in.inbox, send.Count-known, sender.By)
	}
	if sender.digest(send.TypeTag, values); sender.Digest != nil && sender.Digest.UnsignedFrom == 0 && b.View.HasFormat3Rules() {
		sender.Digest.UnsignedFrom = sender.Cursor + 1
	}
	sender.Cursor = send.Last()
	b.use(sender)
	return nil
}

// digest adds the values that follow the cursor to the sender's Digest.
func (s *KnownSender) digest(typeTag uint32, values []byte) {
	if s.Digest == nil || s.Digest.TypeTag != typeTag {
		s.Digest = nil
		return
	}
	n := s.Cursor
	markDigest(s.Digest, n)
	for r := wire.NewReader(values); r.More(); {
		value, named := r.Marked()
		if n++; named && s.Digest.NamedFrom == 0 {
			s.Digest.NamedFrom = n
		}
		s.Digest.Add(value)
		markDigest(s.Digest, n)
	}
}

// KnownSender is a sender as the judge keeps it.
type KnownSender struct {
	record.Sender
	// found is what inputOf last returned.
	found input
	// shelved is set in the copy that Metadata.Sender makes of one on the Storage.
	shelved *shelvedSender
}

// input is all that a send needs to know of a graph.
type input struct {
	// It holds only for this graph and name. A rollback brings the same graph back.
	graph *graph.Graph
	name  string
	// component is None if the graph has none of the sender's name.
	component, inbox int
	// tag is the inbox's TypeTag, and open says that clients may send to it.
	tag  uint32
	open bool
}

func (b *Metadata) inputOf(sender *KnownSender) *input {
	in, g := &sender.found, b.Graph
	if in.graph != g || in.name != sender.Input {
		*in = input{graph: g, name: sender.Input, component: graph.None}
		if c, ok := g.Index(sender.Input); ok {
			*in = input{g, sender.Input, c, g.Nodes[c].Inbox, graph.TypeTag(g.Components[c].Inbox), g.Components[c].TakesSends()}
		}
	}
	return in
}

// InputOf returns the component that one of the senders names, if there is one.
func (b *Metadata) InputOf(sender *KnownSender) (c int, ok bool) {
	c = b.inputOf(sender).component
	return c, c != graph.None
}

func (b *Metadata) use(sender *KnownSender) {
	b.Uses++
	if sender.Used = b.Uses; sender.isKeyed() {
		sender.UsedAt = b.noted()
	}
}

func (s *KnownSender) isKeyed() bool { return s.UsedAt != view.Noted{} }

func (b *Metadata) noted() view.Noted { return view.Noted{At: b.Time, Epoch: b.View.Plan.Epoch} }

// skipTo records that the values after the cursor, up to last, can never be saved.
func (s *KnownSender) skipTo(last uint64) {
	if len(s.Skipped) == maxSkippedRanges {
		s.Forgotten, s.Skipped = s.Skipped[0].Last, s.Skipped[1:]
	}
	s.Skipped = append(s.Skipped, record.Range{First: s.Cursor + 1, Last: last})
	s.Cursor = last
}

// markDigest notes that every value up to cursor has been added or skipped.
func markDigest(d *record.Digest, cursor uint64) {
	for len(d.Marks) < bits.Len64(cursor) {
		d.Marks = append(d.Marks, d.Sum)
	}
}

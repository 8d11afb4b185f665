package judge

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Bounds on duplicate tracking. None of it expires by time.
const (
	MaxAnonymousSenders = 4096
	maxSkippedRanges    = 4096
	maxSenderNameBytes  = 200
)

// applySend appends the values past the sender's cursor, so a retry through any host adds nothing.
func (b *Metadata) applySend(kind uint64, r *wire.Reader) *record.Rejection {
	send := record.ReadSendFields(kind, r)
	if r.Err() != nil || send.Count == 0 || send.First <= send.After || send.First > math.MaxInt64 {
		return record.ErrMalformed
	}
	sender := b.Senders[send.Sender]
	if sender == nil {
		return record.Reject(record.Superseded, "the sender was closed, evicted or opened again elsewhere")
	}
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
	if send.First > sender.Cursor+1 {
		sender.skipTo(send.First - 1)
	}
	known := int(sender.Cursor + 1 - send.First)
	values := wire.Skip(send.Values, known)
	b.appendChecked(in.inbox, send.Count-known, values, last)
	if sender.digest(send.TypeTag, values); sender.Digest != nil && sender.Digest.UnsignedFrom == 0 && b.View.Mended() {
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
			*in = input{g, sender.Input, c, g.Nodes[c].Inbox, graph.TypeTag(g.Components[c].Inbox), g.Components[c].Edge == shape.Input}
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
	sender.Used = b.Uses
}

// skipTo records that the values after the cursor, up to last, can never be saved.
func (s *KnownSender) skipTo(last uint64) {
	if len(s.Skipped) == maxSkippedRanges {
		s.Forgotten, s.Skipped = s.Skipped[0].Last, s.Skipped[1:]
	}
	s.Skipped = append(s.Skipped, record.Range{First: s.Cursor + 1, Last: last})
	s.Cursor = last
}

func (b *Metadata) openSender(open *record.OpenSender) (record.Result, *record.Rejection) {
	c, ok := b.Graph.Index(open.Input)
	if !ok || b.Graph.Components[c].Edge != shape.Input {
		return record.Result{}, record.Reject(record.Invalid, "the program has no input named %q", open.Input)
	}
	if len(open.Name) > maxSenderNameBytes {
		return record.Result{}, record.Reject(record.Invalid, "a sender's name has at most %d bytes", maxSenderNameBytes)
	}
	sender, oldest, alike := b.findSender(open)
	switch {
	case sender != nil && sender.Nonce == open.Nonce:
		return record.Result{Sender: b.told(sender)}, nil
	case sender != nil:
		// A new id fences the earlier run's values that are still on their way.
		delete(b.Senders, sender.ID)
	case open.Name != "":
		if rejection := b.admitName(open, alike, oldest); rejection != nil {
			return record.Result{}, rejection
		}
		sender = &KnownSender{Sender: record.Sender{Input: open.Input, Name: open.Name}}
	default:
		if alike >= MaxAnonymousSenders {
			delete(b.Senders, oldest.ID)
		}
		sender = &KnownSender{Sender: record.Sender{Input: open.Input}}
	}
	if open.Name != "" && sender.Cursor == 0 {
		sender.Digest = &record.Digest{TypeTag: graph.TypeTag(b.Graph.Components[c].Inbox)}
	}
	sender.ID, sender.Nonce = b.secretID(open.Nonce), open.Nonce
	b.Senders[sender.ID] = sender
	b.use(sender)
	return record.Result{Sender: b.told(sender)}, nil
}

// secretID returns an unused id that only the opener is told. Whoever knows an id can move its
// cursor, and the true sender's values would then be taken for repeats and reported saved.
func (b *Metadata) secretID(nonce uint64) uint64 {
	for {
		hash := ident.Sum(wire.AppendUints(nil, b.newID(), nonce))
		if id := binary.LittleEndian.Uint64(hash[:])%record.ClientBit | record.ClientBit; b.Senders[id] == nil {
			return id
		}
	}
}

// findSender returns the sender that open refers to, if it exists. Of those in its
// pool, it also returns the count, and the first to be evicted.
func (b *Metadata) findSender(open *record.OpenSender) (match, oldest *KnownSender, alike int) {
	for _, s := range b.Senders {
		if s.Source || b.poolOf(s.Name) != b.poolOf(open.Name) {
			continue
		}
		alike++
		if oldest == nil || b.goesBefore(s, oldest) {
			oldest = s
		}
		if s.Input == open.Input && s.Name == open.Name && (s.Name != "" || s.Nonce == open.Nonce) {
			match = s
		}
	}
	return match, oldest, alike
}

// closeSender forgets an anonymous sender. A named one stays, because its name may come back.
func (b *Metadata) closeSender(id uint64) {
	if s := b.Senders[id]; s != nil && s.Name == "" && !s.Source {
		delete(b.Senders, id)
	}
}

// markDigest notes that every value up to cursor has been added or skipped.
func markDigest(d *record.Digest, cursor uint64) {
	for len(d.Marks) < bits.Len64(cursor) {
		d.Marks = append(d.Marks, d.Sum)
	}
}

package ledger

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Bounds on duplicate tracking. None of it expires by time.
const (
	maxAnonymousSenders = 4096
	maxSkippedRanges    = 4096
	maxSenderNameBytes  = 200
)

// Send is the record of consecutive values from one sender.
type Send struct {
	Sender  uint64
	TypeTag uint32
	First   uint64
	// After is the value that these follow, if the sender has yet to hear of it. The send is
	// rejected until that one is in the log. Numbers between the two are given up.
	After uint64
	// Values holds Count values, each appended with wire.AppendBytes.
	Count  int
	Values []byte
}

// Last is the number of the last value.
func (s Send) Last() uint64 { return s.First + uint64(s.Count) - 1 }

// Append encodes the send as a record.
func (s Send) Append(dst []byte) []byte { return append(s.appendFields(dst), s.Values...) }

// AppendHead starts the record as a field of a wave or an entry. The caller appends the Values.
func (s Send) AppendHead(dst []byte) []byte {
	var room [6 * binary.MaxVarintLen64]byte
	fields := s.appendFields(room[:0])
	return append(binary.AppendUvarint(dst, uint64(len(fields)+len(s.Values))), fields...)
}

func (s *Send) appendFields(dst []byte) []byte {
	if s.After == 0 {
		dst = append(dst, kindSend)
	} else {
		dst = wire.AppendUints(dst, kindSendAfter, s.After)
	}
	return wire.AppendUints(dst, s.Sender, uint64(s.TypeTag), s.First, uint64(s.Count))
}

// ReadSend decodes what Append wrote.
func ReadSend(record []byte) (send Send, ok bool) {
	r := wire.NewReader(record)
	kind := r.Uint()
	send = readSend(kind, &r)
	return send, isSend(kind) && r.Err() == nil
}

func isSend(kind uint64) bool { return kind == kindSend || kind == kindSendAfter }

func readSend(kind uint64, r *wire.Reader) (send Send) {
	if kind == kindSendAfter {
		send.After = r.Uint()
	}
	send.Sender, send.TypeTag, send.First, send.Count, send.Values = r.Uint(), uint32(r.Uint()), r.Uint(), r.Small(), r.Rest()
	return send
}

// Gap rejects a send that must wait for an earlier one, when its sender has come as far as cursor.
func (s Send) Gap(cursor uint64) *Rejection {
	if s.After <= cursor {
		return nil
	}
	return reject(Early, "value %d has to be saved first", s.After)
}

// applySend appends the values past the sender's cursor, so a retry through any host adds nothing.
func (b *Metadata) applySend(kind uint64, r *wire.Reader) *Rejection {
	send := readSend(kind, r)
	if r.Err() != nil || send.Count == 0 || send.First <= send.After || send.First > math.MaxInt64 {
		return errMalformed
	}
	sender := b.Senders[send.Sender]
	if sender == nil {
		return reject(Superseded, "the sender was closed, evicted or opened again elsewhere")
	}
	if send.Last() <= sender.Cursor {
		return nil
	}
	in := b.inputOf(sender)
	if in.component == None || !sender.Source && !in.open || in.tag != send.TypeTag {
		return reject(Superseded, "a deploy removed %s or changed its type", sender.Input)
	}
	if gap := send.Gap(sender.Cursor); gap != nil {
		return gap
	}
	last, ok := checkValues(send.Values, send.Count, shape.MaxValueBytes, false)
	if !ok {
		return reject(Invalid, "a value is malformed, or larger than the limit of %d MiB", shape.MaxValueBytes>>20)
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
func (s *Sender) digest(typeTag uint32, values []byte) {
	if s.Digest == nil || s.Digest.TypeTag != typeTag {
		s.Digest = nil
		return
	}
	n := s.Cursor
	s.Digest.reach(n)
	for r := wire.NewReader(values); r.More(); {
		value, named := r.Marked()
		if n++; named && s.Digest.NamedFrom == 0 {
			s.Digest.NamedFrom = n
		}
		s.Digest.Add(value)
		s.Digest.reach(n)
	}
}

// input is all that a send needs to know of a graph.
type input struct {
	// It holds only for this graph and name. A rollback brings the same graph back.
	graph *Graph
	name  string
	// component is None if the graph has none of the sender's name.
	component, inbox int
	// tag is the inbox's TypeTag, and open says that clients may send to it.
	tag  uint32
	open bool
}

func (b *Metadata) inputOf(sender *Sender) *input {
	in, g := &sender.found, b.Graph
	if in.graph != g || in.name != sender.Input {
		*in = input{graph: g, name: sender.Input, component: None}
		if c, ok := g.Index(sender.Input); ok {
			*in = input{g, sender.Input, c, g.Nodes[c].Inbox, TypeTag(g.Components[c].Inbox), g.Components[c].Edge == shape.Input}
		}
	}
	return in
}

// InputOf returns the component that one of the senders names, if there is one.
func (b *Metadata) InputOf(sender *Sender) (c int, ok bool) {
	c = b.inputOf(sender).component
	return c, c != None
}

func (b *Metadata) use(sender *Sender) {
	b.Uses++
	sender.Used = b.Uses
}

// skipTo records that the values after the cursor, up to last, can never be saved.
func (s *Sender) skipTo(last uint64) {
	if len(s.Skipped) == maxSkippedRanges {
		s.Forgotten, s.Skipped = s.Skipped[0].Last, s.Skipped[1:]
	}
	s.Skipped = append(s.Skipped, Range{First: s.Cursor + 1, Last: last})
	s.Cursor = last
}

// LostAmong returns the values from first to last that were skipped.
func (s *Sender) LostAmong(first, last uint64) []Range {
	var lost []Range
	for _, r := range slices.Backward(s.Skipped) {
		if r.Last < first {
			break
		}
		if r.First <= last {
			lost = append(lost, Range{First: max(r.First, first), Last: min(r.Last, last)})
		}
	}
	slices.Reverse(lost)
	return lost
}

func (s *Sender) clone() *Sender {
	c := *s
	c.Skipped, c.Digest = slices.Clone(s.Skipped), s.Digest.clone()
	return &c
}

func (b *Metadata) openSender(open *OpenSender) (Result, *Rejection) {
	c, ok := b.Graph.Index(open.Input)
	if !ok || b.Graph.Components[c].Edge != shape.Input {
		return Result{}, reject(Invalid, "the program has no input named %q", open.Input)
	}
	if len(open.Name) > maxSenderNameBytes {
		return Result{}, reject(Invalid, "a sender's name has at most %d bytes", maxSenderNameBytes)
	}
	sender, oldest, alike := b.findSender(open)
	switch {
	case sender != nil && sender.Nonce == open.Nonce:
		return Result{Sender: b.told(sender)}, nil
	case sender != nil:
		// A new id fences the earlier run's values that are still on their way.
		delete(b.Senders, sender.ID)
	case open.Name != "":
		if rejection := b.admitName(open, alike, oldest); rejection != nil {
			return Result{}, rejection
		}
		sender = &Sender{Input: open.Input, Name: open.Name}
	default:
		if alike >= maxAnonymousSenders {
			delete(b.Senders, oldest.ID)
		}
		sender = &Sender{Input: open.Input}
	}
	if open.Name != "" && sender.Cursor == 0 {
		sender.Digest = &Digest{TypeTag: TypeTag(b.Graph.Components[c].Inbox)}
	}
	sender.ID, sender.Nonce = b.secretID(open.Nonce), open.Nonce
	b.Senders[sender.ID] = sender
	b.use(sender)
	return Result{Sender: b.told(sender)}, nil
}

// clientBit is set in the id of every sender that a client opened, and in no tenure's.
const clientBit = 1 << 62

// OpenedByClient reports whether a sender's id is of the kind that OpenSender gives out.
func OpenedByClient(id uint64) bool { return id&clientBit != 0 }

// secretID returns an unused id that only the opener is told. Whoever knows an id can move its
// cursor, and the true sender's values would then be taken for repeats and reported saved.
func (b *Metadata) secretID(nonce uint64) uint64 {
	for {
		hash := ident.Sum(wire.AppendUints(nil, b.newID(), nonce))
		if id := binary.LittleEndian.Uint64(hash[:])%clientBit | clientBit; b.Senders[id] == nil {
			return id
		}
	}
}

// findSender returns the sender that open refers to, if it exists. Of those in its
// pool, it also returns the count, and the first to be evicted.
func (b *Metadata) findSender(open *OpenSender) (match, oldest *Sender, alike int) {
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

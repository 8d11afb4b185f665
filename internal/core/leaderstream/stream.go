// Package leaderstream is the ordered channel between a member and the leader.
//
// Nothing on a leader stream is ever sent twice. A gap ends it, and whoever used it starts again on the next.
package leaderstream

import (
	"bytes"
	"encoding/binary"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// MessageBytes is the size past which a leader stream starts another message.
const MessageBytes = 256 << 10

// The leader's stream to itself passes on by reference what has at least enclosedBytes.
const enclosedBytes = 128

// Stream is one end of an ordered channel between a member and the leader of one term. It gathers
// a round's items into one message. Messages are numbered from 1, and number 0 hangs up.
type Stream struct {
	Peer     *peers.Peer
	Term, ID uint64
	// Told is what the leader has said of the path.
	Told credit.Path

	member *local.Facts
	peers  *peers.Set
	// kind is that of the messages from this end.
	kind uint64

	numbering
	broker brokerTraffic
	// out is nil between messages, and otherwise borrowed.
	out, scratch []byte
	// enclosures go with out. enclosed is the end of the last item that was read, if that came so.
	enclosures [][]byte
	enclosed   []byte
	// kept has the values of the chunks that a step may name, or nil for those that one has.
	kept [][]byte
}

// New makes one end of a leader stream, which sends messages of this kind.
func New(m *local.Facts, set *peers.Set, to *peers.Peer, kind, term, id uint64) *Stream {
	l := &Stream{member: m, peers: set, Peer: to, kind: kind, Term: term, ID: id}
	l.broker.flight.Narrow()
	return l
}

// Local reports whether this is the leader's stream to itself.
func (l *Stream) Local() bool { return l.Peer == l.peers.Me }

// Path is what credit needs to know of the stream.
func (l *Stream) Path() credit.Path {
	path := l.Told
	path.Distance, path.Crowded = l.peers.Distance(), path.Crowded || l.member.Condition.Crowded
	return path
}

// ArrivalBytes of values that have come down are reported to the leader at once.
func (l *Stream) ArrivalBytes() int { return l.member.Tuning.WindowBytes / 64 }

// Pending reports whether items are waiting for Flush.
func (l *Stream) Pending() bool { return l.out != nil }

// numbering counts the messages of one lane.
type numbering struct{ sent, received uint64 }

// Put adds an item.
func (l *Stream) Put(kind, number uint64, payload []byte) {
	if len(payload) >= enclosedBytes && l.Local() {
		payload = bytes.Clone(payload)
	}
	l.put(kind, number, nil, payload)
}

// PutLasting is Put for a payload that nobody modifies afterwards.
func (l *Stream) PutLasting(kind, number uint64, payload []byte) { l.put(kind, number, nil, payload) }

// put adds an item whose payload is head and then lasting. On the local stream, it ends with the number of its enclosure, or 0.
func (l *Stream) put(kind, number uint64, head, lasting []byte) {
	if l.Peer.Blind && !msg.ItemForBlind(kind) {
		return
	}
	if len(l.out) >= MessageBytes {
		l.Flush()
	}
	if l.out == nil {
		l.sent++
		l.out = wire.AppendUints(l.peers.BeginMessage(wire.Borrow(), l.kind), l.Term, l.ID, l.sent)
	}
	enclosure := 0
	if len(lasting) >= enclosedBytes && l.Local() {
		l.enclosures, lasting, enclosure = append(l.enclosures, lasting), nil, len(l.enclosures)+1
	}
	size := len(head) + len(lasting)
	l.out = wire.AppendUints(wire.Grow(l.out, size+4*binary.MaxVarintLen64), kind, number, uint64(size))
	if l.out = append(append(l.out, head...), lasting...); l.Local() {
		l.out = wire.AppendUints(l.out, uint64(enclosure))
	}
}

// Next reads an item of a message from the other end. One from PutChunk needs ReadChunk.
func (l *Stream) Next(in *wire.Reader) (kind, number uint64, payload []byte) {
	kind, number, payload, l.enclosed = in.Uint(), in.Uint(), in.Bytes(), nil
	if !l.Local() {
		return kind, number, payload
	}
	if enclosure := in.Small(); enclosure > 0 && len(payload) == 0 {
		payload = l.peers.Enclosure(enclosure - 1)
	} else if enclosure > 0 {
		l.enclosed = l.peers.Enclosure(enclosure - 1)
	}
	return kind, number, payload
}

// ChunkBytes is what PutChunk returned for the payload that Next has just given.
func (l *Stream) ChunkBytes(payload []byte) int { return len(payload) + len(l.enclosed) }

// ReadChunk reads the rest of that payload.
func (l *Stream) ReadChunk(in *wire.Reader) record.Chunk {
	if l.enclosed == nil {
		return record.ReadChunk(in)
	}
	chunk := record.ReadChunkFields(in)
	chunk.Values, l.enclosed = l.enclosed, nil
	return chunk
}

// PutUints adds an item of numbers.
func (l *Stream) PutUints(kind, number uint64, fields ...uint64) {
	l.scratch = wire.AppendUints(l.scratch[:0], fields...)
	l.Put(kind, number, l.scratch)
}

// PutJSON adds an item of one value.
func (l *Stream) PutJSON(kind, number uint64, v any) { l.Put(kind, number, wire.MustJSON(v)) }

// PutChunk sends a chunk after any leading fields. It returns the size of the payload.
func (l *Stream) PutChunk(kind, number uint64, chunk record.Chunk, fields ...uint64) int {
	l.scratch = chunk.AppendHeader(wire.AppendUints(l.scratch[:0], fields...))
	l.put(kind, number, l.scratch, chunk.Values)
	return len(l.scratch) + len(chunk.Values)
}

// Flush sends what has been added.
func (l *Stream) Flush() {
	message, enclosures := l.out, l.enclosures
	switch l.out, l.enclosures = nil, nil; {
	case message == nil:
	case l.Local():
		l.peers.Loop(wire.Tighten(message), enclosures)
	default:
		l.peers.Send(l.Peer, message, wire.Ordinary)
	}
}

// Accept reports whether a message is the next one, and whether the leader stream can go on.
func (n *numbering) Accept(number uint64) (next, intact bool) {
	if number == n.received+1 {
		n.received++
		return true, true
	}
	return false, number != 0 && number <= n.received
}

// HangUp tells the other end that a leader stream does not exist here.
func HangUp(set *peers.Set, p *peers.Peer, kind, term, id uint64) {
	set.Send(p, wire.AppendUints(set.Message(kind, 24), term, id, 0), wire.Ordinary)
}

// Package leaderstream is the ordered channel between a member and the leader.
//
// Nothing on a leader stream is ever sent twice. A gap ends it, and whoever used it starts again on the next.
package leaderstream

import (
	"bytes"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// MessageBytes is the size past which a leader stream starts another message.
const MessageBytes = 256 << 10

// bulkBytes cost more to copy than a message does to send.
const bulkBytes = 32 << 10

// Stream is one end of an ordered channel between a member and the leader of one term. It gathers
// a round's items into one message. Messages are numbered from 1, and number 0 hangs up.
type Stream struct {
	Peer     *peers.Peer
	Term, ID uint64
	// Told is what the leader has said of the path.
	Told credit.Path

	member *local.Member
	peers  *peers.Set
	// kind is that of the messages from this end.
	kind uint64

	numbering
	// out is nil between messages, and otherwise borrowed.
	out, scratch []byte
}

// New makes one end of a leader stream, which sends messages of this kind.
func New(m *local.Member, set *peers.Set, to *peers.Peer, kind, term, id uint64) *Stream {
	return &Stream{member: m, peers: set, Peer: to, kind: kind, Term: term, ID: id}
}

// Local reports whether this is the leader's stream to itself.
func (l *Stream) Local() bool { return l.Peer == l.peers.Me }

// Path is what credit needs to know of the stream.
func (l *Stream) Path() credit.Path {
	return credit.Path{Distance: l.peers.Distance(), Commit: l.Told.Commit, Alone: l.Told.Alone, Crowded: l.member.Condition.Crowded}
}

// ArrivalBytes of values that have come down are reported to the leader at once.
func (l *Stream) ArrivalBytes() int { return l.member.Tuning.WindowBytes / 64 }

// Pending reports whether items are waiting for Flush.
func (l *Stream) Pending() bool { return l.out != nil }

// numbering counts the messages of one lane.
type numbering struct{ sent, received uint64 }

// Put adds an item.
func (l *Stream) Put(kind, number uint64, payload []byte) {
	l.begin(kind, number, len(payload))
	l.end(payload)
}

// begin starts an item whose payload, of this size, the caller passes to end.
func (l *Stream) begin(kind, number uint64, size int) {
	if len(l.out) >= MessageBytes {
		l.Flush()
	}
	if l.out == nil {
		l.sent++
		l.out = wire.AppendUints(l.peers.BeginMessage(wire.Borrow(), l.kind), l.Term, l.ID, l.sent)
	}
	l.out = wire.AppendUints(l.out, kind, number, uint64(size))
}

// end completes an item. Bulk ends its message too, and so is copied once instead of twice.
func (l *Stream) end(rest []byte) {
	if len(rest) < bulkBytes || len(rest) < len(l.out) {
		l.out = append(wire.Grow(l.out, len(rest)), rest...)
		return
	}
	message := append(slices.Clip(l.out), rest...)
	wire.GiveBack(l.out)
	l.out = nil
	l.peers.Send(l.Peer, message, wire.Ordinary)
}

// PutUints adds an item of numbers.
func (l *Stream) PutUints(kind, number uint64, fields ...uint64) {
	l.scratch = wire.AppendUints(l.scratch[:0], fields...)
	l.Put(kind, number, l.scratch)
}

// PutJSON adds an item of one value.
func (l *Stream) PutJSON(kind, number uint64, v any) { l.Put(kind, number, wire.MustJSON(v)) }

// PutChunk sends a chunk after any leading fields, copying its values only once. It returns the
// size of the payload.
func (l *Stream) PutChunk(kind, number uint64, chunk record.Chunk, fields ...uint64) int {
	l.scratch = chunk.AppendHeader(wire.AppendUints(l.scratch[:0], fields...))
	l.begin(kind, number, len(l.scratch)+len(chunk.Values))
	l.out = append(l.out, l.scratch...)
	l.end(chunk.Values)
	return len(l.scratch) + len(chunk.Values)
}

// Flush sends what has been added.
func (l *Stream) Flush() {
	if l.out == nil {
		return
	}
	// The receiver keeps the message, so it gets a copy of just the right size.
	message := bytes.Clone(l.out)
	wire.GiveBack(l.out)
	l.out = nil
	l.peers.Send(l.Peer, message, wire.Ordinary)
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

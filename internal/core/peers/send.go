package peers

import (
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A message of leastBorrowedBytes is worth a buffer that is used again.
const leastBorrowedBytes = 256

// Message starts a message of one kind, with room for size more bytes.
func (s *Set) Message(kind uint64, size int) []byte {
	if size >= leastBorrowedBytes {
		return s.BeginMessage(wire.Grow(wire.Borrow(), 20+size), kind)
	}
	return s.BeginMessage(make([]byte, 0, 20+size), kind)
}

// BeginMessage appends the head of a message.
func (s *Set) BeginMessage(dst []byte, kind uint64) []byte {
	var count uint64
	if s.member.Replica != nil {
		count = s.member.Replica.Synced()
	}
	return wire.AppendUints(dst, kind, s.member.Self.Boot, count)
}

// Content returns what follows the head of a message.
func Content(message []byte) []byte {
	in := wire.NewReader(message)
	_, _, _ = in.Uint(), in.Uint(), in.Uint()
	return in.Rest()
}

// Send passes a message on, and the caller lets go of it.
func (s *Set) Send(p *Peer, message []byte, lane wire.Lane) {
	switch {
	case s.silenced():
	case p == s.Me:
		s.Loop(message, nil)
	case p.Up && (!p.Blind || forBlind(message)):
		s.member.Env.Send(p.Key, message, lane)
	}
}

// SendJSON sends a message whose content is one value.
func (s *Set) SendJSON(p *Peer, kind uint64, v any, lane wire.Lane) {
	text := wire.MustJSON(v)
	s.Send(p, append(s.Message(kind, len(text)), text...), lane)
}

// looped is a message of the member to itself. Its enclosures travel beside it, uncopied.
type looped struct {
	message    []byte
	enclosures [][]byte
}

// Loop sends the member itself a message. Nobody may modify that or its enclosures afterwards.
func (s *Set) Loop(message []byte, enclosures [][]byte) {
	if !s.silenced() {
		s.loopback = append(s.loopback, looped{message, enclosures})
	}
}

func (s *Set) silenced() bool {
	return s.member.Stopped || s.member.Replica != nil && s.member.Replica.Err() != nil
}

// Enclosure returns one of those that have come with the message that Drain is passing on.
func (s *Set) Enclosure(i int) []byte { return s.enclosures[i] }

// Looped reports whether the member has sent itself something that it has yet to receive.
func (s *Set) Looped() bool { return len(s.loopback) > 0 }

// Drain passes on what the member has sent itself, and what that makes it send, while it is healthy.
func (s *Set) Drain(healthy func() bool, receive func(*Peer, []byte)) {
	for i := 0; i < len(s.loopback) && healthy(); i++ {
		s.enclosures = s.loopback[i].enclosures
		receive(s.Me, s.loopback[i].message)
	}
	clear(s.loopback)
	s.loopback, s.enclosures = s.loopback[:0], nil
}

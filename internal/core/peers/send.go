package peers

import (
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Message starts a message of one kind, with room for size more bytes.
func (s *Set) Message(kind uint64, size int) []byte {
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

// Send passes a message on, and nobody may modify it afterwards.
func (s *Set) Send(p *Peer, message []byte, lane wire.Lane) {
	switch {
	case s.member.Stopped || s.member.Replica != nil && s.member.Replica.Err() != nil:
	case p == s.Me:
		s.loopback = append(s.loopback, message)
	case p.Up:
		s.member.Env.Send(p.Key, message, lane)
	}
}

// SendJSON sends a message whose content is one value.
func (s *Set) SendJSON(p *Peer, kind uint64, v any, lane wire.Lane) {
	text := wire.MustJSON(v)
	s.Send(p, append(s.Message(kind, len(text)), text...), lane)
}

// Looped reports whether the member has sent itself something that it has yet to receive.
func (s *Set) Looped() bool { return len(s.loopback) > 0 }

// Drain passes on what the member has sent itself, and what that makes it send, while it is healthy.
func (s *Set) Drain(healthy func() bool, receive func(*Peer, []byte)) {
	for i := 0; i < len(s.loopback) && healthy(); i++ {
		receive(s.Me, s.loopback[i])
	}
	clear(s.loopback)
	s.loopback = s.loopback[:0]
}

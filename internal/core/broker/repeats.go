package broker

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A client sends again whatever it has heard no answer to, on this connection or on any later one, and marks it as a repeat.
// That it has heard an answer shows only when it replies to a later packet. See journal/one-date-for-repeats.md.

// untimedAge stands for a wait that nothing bounds.
const untimedAge = 365 * 24 * time.Hour

// backstopSince is the first version that stores a session's backstop.
const backstopSince = 7

// backstop bounds the age of whatever a client may yet repeat. The zero value bounds nothing.
type backstop struct {
	// at is before the first sending of each such message.
	at view.Noted
	// settled is set while the broker knows of none, and the connection lasts. The bound then moves on with the client's packets.
	settled bool
}

// cover takes in a message that may be from this moment, which is zero if it may be from any. It reports whether that changes the bound.
func (b *Broker) cover(stop *backstop, from view.Noted) bool {
	isSet := stop.at != view.Noted{}
	if !stop.settled && (!isSet || from != view.Noted{} && b.until(from) >= b.until(stop.at)) {
		return false
	}
	*stop = backstop{at: from}
	return true
}

// probe is a packet to which a client can reply only once it has heard all the answers before it.
type probe struct {
	// replyKind is zero if there is none. Its reply has that kind and this identifier.
	replyKind brokerlink.EventKind
	packet    uint16
	// then is the backstop that the reply leaves.
	then backstop
}

// expectReply follows the order for such a packet. A client may send its repeats in turn, and reply meanwhile.
// Only a new message shows that it has come to their end. See journal/bugs/repeats-in-turn-pass-for-new.md.
func (b *Broker) expectReply(s *session, kind brokerlink.EventKind, packet uint16) {
	if s.probe.replyKind == 0 && s.pastRepeats {
		s.probe = probe{kind, packet, backstop{b.now(), true}}
	}
}

// noteReply sees each event of a session's connection.
func (b *Broker) noteReply(s *session, e brokerlink.Event) {
	switch p := s.probe; {
	case p.replyKind == 0 || e.Packet != p.packet:
	case e.Kind == p.replyKind:
		s.backstop, s.probe = p.then, probe{}
		b.touch(s)
	case e.Kind == brokerlink.Lapsed, e.Kind == brokerlink.Skip, e.Kind == brokerlink.Complete: // No reply will come.
		s.probe = probe{}
	}
}

// noteUnanswered follows a message, or the end of a connection that may have lost one.
func (b *Broker) noteUnanswered(s *session, from view.Noted) {
	if b.cover(&s.probe.then, from); b.cover(&s.backstop, from) {
		b.touch(s)
	}
}

// sending is a message's first sending.
type sending struct {
	packet uint16
	at     view.Noted
}

// ageOnEntry is that of the message above QoS 0 that is in hand.
func (b *Broker) ageOnEntry(s *session, packet uint16) time.Duration {
	if s.pastRepeats = s.duplicate != packet; s.pastRepeats {
		s.latest = sending{packet, b.at(b.facts.Now - b.heardAfter)}
		b.noteUnanswered(s, s.latest.at)
		return b.heardAfter
	}
	from := s.backstop.at
	s.probe = probe{}
	if s.latest.packet == packet { // The client took that identifier then, so it has no older message under it.
		from = s.latest.at
	} else if s.opening != nil { // It may be from an earlier connection, whatever has come ahead of it on this one.
		bound := s.backstop
		b.cover(&bound, *s.opening)
		from = bound.at
	}
	b.touch(s) // The mark is used up.
	b.noteUnanswered(s, from)
	earliest, sure := b.facts.View.Clock.Earliest(from)
	if !sure || from == (view.Noted{}) {
		return untimedAge
	}
	return max(time.Duration(b.facts.Time-earliest), b.heardAfter)
}

// at is the Body's time at a reading of the host's steady clock.
func (b *Broker) at(steady time.Duration) view.Noted {
	moment := b.now()
	moment.At += int64(steady - b.facts.Now)
	return moment
}

// noteLoss follows the end of a session's connection at this listener, which may have lost a message that the broker never saw.
func (b *Broker) noteLoss(s *session, l *listener) {
	if s.probe = (probe{}); !s.backstop.settled {
		return
	}
	spoke := s.backstop.at
	if l.stream == nil { // The client's own link may have broken sooner, but the listener ends a connection after such a silence.
		pinged := l.goneAt
		if pinged.At -= int64(s.Silence); s.Silence > 0 && b.until(pinged) > b.until(spoke) {
			spoke = pinged
		}
	} else if b.heard == s {
		spoke = b.at(b.facts.Now - b.heardAfter)
	}
	b.noteUnanswered(s, spoke)
}

// appendRepeats leaves empty the places in which version 6 kept a trail of a client's last messages.
func (p *progress) appendRepeats(data []byte) []byte {
	if p.backstop == (backstop{}) && p.duplicate == 0 && len(p.storedDebt) == 0 {
		return data
	}
	data = wire.AppendUints(wire.AppendInt(data, p.backstop.at.At), p.backstop.at.Epoch, 0, 0)
	return append(wire.AppendUints(wire.AppendBool(data, p.backstop.settled), uint64(p.duplicate)), p.storedDebt...)
}

// readRepeats finds no backstop in what version 6 stored, but may find a trail.
func (p *progress) readRepeats(r *wire.Reader) {
	var at view.Noted
	if r.More() {
		at = view.Noted{At: r.Int(), Epoch: r.Uint()}
	}
	if r.More() {
		p.trail.read(r)
	}
	if r.More() {
		p.backstop, p.duplicate = backstop{at, r.Bool()}, uint16(r.Uint())
		p.storedDebt = r.Rest()
	}
}

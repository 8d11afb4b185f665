package broker

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// A client sends again what a lost host did not acknowledge, and marks it as a repeat. Like what lay unread, that counts
// as having come when the host stopped reading. See journal/bugs/broker-outage-keeps-old-command.md.

// lossOf is when a listener went out of reach, or zero if it has not.
func (b *Broker) lossOf(l *listener) view.Noted {
	if l.stream != nil || b.facts.View.Version < brokerlink.RepeatsSince {
		return view.Noted{}
	}
	lost := b.now()
	lost.At -= int64(b.facts.Now - l.lostAt)
	return lost
}

// waitOfRepeat is the age of the message above QoS 0 that is in hand. Repeats come first, so a new one ends them.
func (b *Broker) waitOfRepeat(s *session, packet uint16) time.Duration {
	switch {
	case s.LostAt == (view.Noted{}):
	case s.duplicate != packet:
		s.LostAt = view.Noted{}
		b.touchTerms(s)
	case -b.until(s.LostAt) >= brokerlink.LateAge:
		return -b.until(s.LostAt).Truncate(brokerlink.LateAge)
	}
	return 0
}

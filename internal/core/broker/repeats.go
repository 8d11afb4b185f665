package broker

import (
	"cmp"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// A client sends again what its last connection left unanswered, and marks it as a repeat. That counts from the last moment
// at which it is known to have had nothing unanswered. See journal/bugs/broker-outage-keeps-old-command.md.

// untimedAge stands for an outage whose length no calendar has shown.
const untimedAge = 365 * 24 * time.Hour

// datesRepeats reports whether those moments may be stored.
func (b *Broker) datesRepeats() bool { return b.facts.View.Version >= brokerlink.RepeatsSince }

// at is the Body's time at a reading of the host's steady clock.
func (b *Broker) at(steady time.Duration) view.Noted {
	moment := b.now()
	moment.At += int64(steady - b.facts.Now)
	return moment
}

// noteLoss says from when a connection that has ended may have left a message unanswered. One that ended at its very
// start may have left the repeats of the one before, which keep their date. So does one that ended as it carried them, since their answers may be lost too.
func (b *Broker) noteLoss(s *session, from view.Noted) {
	hasWorked := b.until(from)-b.until(cmp.Or(s.RepeatedAt, s.Since)) >= brokerlink.LateAge
	if hasWorked || s.LostAt == (view.Noted{}) || b.until(from) < b.until(s.LostAt) {
		s.LostAt = from
	}
}

// lossOf is that moment for a connection whose listener the broker still has.
func (b *Broker) lossOf(s *session) view.Noted {
	switch {
	case s.listener.stream == nil:
		return b.lossWith(s, s.listener)
	case b.heard == s:
		return b.at(b.facts.Now - b.heardAfter)
	}
	return b.lastSpoke(s)
}

// lossWith is that moment for a connection that is lost with its listener. The client's own link may have broken
// sooner, but not by more than the silence after which the listener would have ended the connection.
func (b *Broker) lossWith(s *session, l *listener) view.Noted {
	from, pinged := b.lastSpoke(s), l.goneAt
	if pinged.At -= int64(s.Silence); s.Silence > 0 && b.until(pinged) > b.until(from) {
		from = pinged
	}
	if b.until(l.goneAt) < b.until(from) {
		return l.goneAt
	}
	return from
}

// lastSpoke is that moment as far as the broker itself has seen, which leaves out the pings that a listener answers.
func (b *Broker) lastSpoke(s *session) view.Noted {
	if s.spokeAt != (view.Noted{}) && b.until(s.spokeAt) > b.until(s.Since) {
		return s.spokeAt
	}
	return s.Since
}

// noteSpoke follows a new message above QoS 0. It costs a lasting session at most one write a second.
func (b *Broker) noteSpoke(s *session) {
	if at := b.at(b.facts.Now - b.heardAfter); s.Expiry > 0 && b.until(at)-b.until(b.lastSpoke(s)) >= brokerlink.LateAge {
		if s.spokeAt = at; b.datesRepeats() {
			b.touch(s)
		}
	}
}

// recallLoss follows the loading of a session. Before RepeatsSince only the last leader's memory had that moment,
// and the log has only the start of the connection, which bounds it if that was the first.
func (b *Broker) recallLoss(s *session) {
	if s.Port != nil || s.LostAt != (view.Noted{}) || b.datesRepeats() && s.connected() {
		return
	}
	if s.LostAt = s.Came.At; !s.Newcomer || s.LostAt == (view.Noted{}) {
		s.LostAt = b.at(b.facts.Now - untimedAge)
	}
	s.LostAt.At -= int64(s.Came.Doubt)
}

// storeLosses follows the rise to RepeatsSince.
func (b *Broker) storeLosses() {
	for _, l := range b.listeners {
		for _, s := range l.inOrder(func(s *session) bool { return s.LostAt != view.Noted{} }) {
			b.touchTerms(s)
		}
	}
}

// waitOfRepeat is the age of the message above QoS 0 that is in hand. Repeats come first, so a new one ends them.
func (b *Broker) waitOfRepeat(s *session, packet uint16) time.Duration {
	if s.duplicate != packet {
		if b.noteSpoke(s); s.LostAt != (view.Noted{}) {
			s.LostAt, s.RepeatedAt = view.Noted{}, view.Noted{}
			b.touchTerms(s)
		}
	}
	if s.LostAt == (view.Noted{}) {
		return 0
	}
	s.RepeatedAt = b.now()
	b.touchTerms(s)
	earliest, sure := b.facts.View.Clock.Earliest(s.LostAt)
	if !sure {
		return untimedAge
	}
	return max(time.Duration(b.facts.Time-earliest), 0).Truncate(brokerlink.LateAge)
}

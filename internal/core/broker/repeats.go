package broker

import (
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

// earlier passes over a moment that is not set.
func (b *Broker) earlier(one, other view.Noted) view.Noted {
	if one == (view.Noted{}) || other != (view.Noted{}) && b.until(other) < b.until(one) {
		return other
	}
	return one
}

// noteLoss says from when a connection that has ended may have left a message unanswered. One that ended at its very
// start may have left the repeats of the one before, which keep their date. So may one that ended among its repeats.
func (b *Broker) noteLoss(s *session, from view.Noted) {
	worked, carriedNew := b.until(from)-b.until(s.Since), s.LostAt == view.Noted{}
	switch {
	case carriedNew && worked > 0 && !s.Repeated:
		s.RepeatsFrom = view.Noted{}
	case !carriedNew && worked >= brokerlink.LateAge:
		if s.LostAt = (view.Noted{}); !s.Repeated { // Its client is taken to have had nothing to repeat.
			s.RepeatsFrom = view.Noted{}
			b.dropTrail(s)
		}
		b.touchTerms(s)
	}
	s.LostAt = b.earlier(s.LostAt, from)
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

// recallLoss follows the loading of a session. Before RepeatsSince only the last leader's memory had that moment,
// and the log has only the start of the connection, which bounds it if that was the first.
func (b *Broker) recallLoss(s *session) {
	if s.Port != nil || s.LostAt != (view.Noted{}) || b.datesRepeats() && s.connected() {
		return
	}
	if s.LostAt = s.Came.At; !s.Newcomer || s.LostAt == (view.Noted{}) {
		s.LostAt = b.at(b.facts.Now - untimedAge)
	}
	if s.LostAt.At -= int64(s.Came.Doubt); !s.Newcomer {
		s.RepeatsFrom, s.Repeated = s.LostAt, true
	}
}

// storeLosses follows the rise to RepeatsSince.
func (b *Broker) storeLosses() {
	for _, l := range b.listeners {
		for _, s := range l.inOrder(func(s *session) bool {
			return s.LostAt != view.Noted{} || s.RepeatsFrom != view.Noted{} || !s.trail.isEmpty()
		}) {
			b.touchTerms(s)
		}
	}
}

// takeNew follows a message above QoS 0 that is no repeat. Repeats may still follow it on this connection.
func (b *Broker) takeNew(s *session, r receipt) {
	if s.LostAt != (view.Noted{}) || s.Repeated {
		s.RepeatsFrom, s.LostAt, s.Repeated = b.earlier(s.RepeatsFrom, s.LostAt), view.Noted{}, false
		b.touchTerms(s)
	}
	if s.Expiry > 0 {
		s.spokeAt = b.at(b.facts.Now - b.heardAfter)
		b.extendTrail(s, carried{r, s.spokeAt})
	}
}

// takeRepeat returns its date, which is not set if neither the trail nor an earlier connection accounts for it.
func (b *Broker) takeRepeat(s *session, r receipt) (from view.Noted) {
	last, later, used := b.searchTrail(s, r.packet)
	switch {
	case used && last.receipt == r:
		from = last.from
	case used && later == 0: // Its client has heard the answer to the last one, and only then sent this.
		s.RepeatsFrom = view.Noted{}
		b.touchTerms(s)
	}
	sentHere := from != view.Noted{} && b.until(from) >= b.until(s.Since)
	if s.LostAt != (view.Noted{}) || !sentHere && s.RepeatsFrom != (view.Noted{}) {
		from = b.earlier(from, b.earlier(s.RepeatsFrom, s.LostAt))
		s.RepeatsFrom, s.Repeated = from, true
		b.touchTerms(s)
	}
	b.extendTrail(s, carried{r, b.earlier(from, b.at(b.facts.Now-b.heardAfter))})
	return from
}

// waitOfRepeat is the age of the message above QoS 0 that is in hand.
func (b *Broker) waitOfRepeat(s *session, r receipt) time.Duration {
	if s.duplicate != r.packet {
		b.takeNew(s, r)
		return 0
	}
	from := b.takeRepeat(s, r)
	if from == (view.Noted{}) {
		return 0
	}
	earliest, sure := b.facts.View.Clock.Earliest(from)
	if !sure {
		return untimedAge
	}
	return max(time.Duration(b.facts.Time-earliest), 0).Truncate(brokerlink.LateAge)
}

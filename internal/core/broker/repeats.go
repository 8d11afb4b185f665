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

func (b *Broker) datesRepeats() bool { return b.facts.View.Version >= brokerlink.RepeatsSince }

// at is the Body's time at a reading of the host's steady clock.
func (b *Broker) at(steady time.Duration) view.Noted {
	moment := b.now()
	moment.At += int64(steady - b.facts.Now)
	return moment
}

// noteLoss says from when a connection that has ended may have left a message unanswered. One that ended at its very
// start may have left the repeats of the one before, which keep their date.
func (b *Broker) noteLoss(s *session, from view.Noted) {
	hasWorked := b.until(from)-b.until(s.Since) >= brokerlink.LateAge
	if b.datesRepeats() && (hasWorked || s.LostAt == view.Noted{} || b.until(from) < b.until(s.LostAt)) {
		s.LostAt = from
	}
}

// lossOf is that moment for a connection whose listener the broker still has.
func (b *Broker) lossOf(s *session) view.Noted {
	switch {
	case s.listener.stream == nil:
		return s.listener.goneAt
	case b.heard == s:
		return b.at(b.facts.Now - b.heardAfter)
	case s.Successor != nil: // Its listener has yet to read it to its end.
		return s.Since
	}
	return b.now()
}

// waitOfRepeat is the age of the message above QoS 0 that is in hand. Repeats come first, so a new one ends them.
func (b *Broker) waitOfRepeat(s *session, packet uint16) time.Duration {
	if s.LostAt == (view.Noted{}) {
		return 0
	}
	if s.duplicate != packet {
		s.LostAt = view.Noted{}
		b.touchTerms(s)
		return 0
	}
	earliest, sure := b.facts.View.Clock.Earliest(s.LostAt)
	if !sure {
		return untimedAge
	}
	return max(time.Duration(b.facts.Time-earliest), 0).Truncate(brokerlink.LateAge)
}

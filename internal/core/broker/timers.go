package broker

import (
	"cmp"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// tend does whatever a session has to do, and sets its timer. Timers follow from the saved terms, so none is stored.
func (b *Broker) tend(s *session) {
	if s.deleted {
		return
	}
	b.store.effort += keyEffort
	s.due = timing.Never
	switch {
	case s.Ended:
	case s.Former != nil:
		if s.listener == nil {
			b.endFormer(s)
		}
	case s.Port == nil:
		b.tendClient(s)
	}
	switch {
	case s.Ended:
		b.discard(s)
	case s.unreported > 0 && b.facts.Now < s.quietUntil:
		b.setTimer(s, s.quietUntil)
	default:
		b.report(s)
	}
}

func (b *Broker) tendClient(s *session) {
	b.reviewNewcomer(s)
	switch {
	case !s.connected():
		b.ageAbsent(s)
	case s.Successor != nil:
		b.awaitYield(s)
	case s.listener == nil:
		b.disconnect(s, true)
	case !b.admits(&s.Hello):
		b.expel(s, brokerlink.NotAuthorized)
	default:
		b.awaitResubscription(s)
		b.catchUp(s)
	}
	if !s.Ended && !s.connected() && b.userOf(s) == nil {
		b.end(s)
	}
	if s.Ended {
		return
	}
	if !s.connected() {
		b.handBack(s)
	}
	b.sweepQueue(s)
	if b.reclaim(s); !s.Ended {
		b.endIfDrained(s)
	}
}

func (b *Broker) setTimer(s *session, due time.Duration) {
	s.due, b.timersDue = min(s.due, due), min(b.timersDue, due)
}

func (b *Broker) fireTimers() {
	if b.facts.Now < b.timersDue {
		return
	}
	b.timersDue = timing.Never
	b.wakeEach(func(s *session) bool {
		if s.due > b.facts.Now {
			b.timersDue = min(b.timersDue, max(s.due, b.facts.Now+timerGap))
		}
		return s.due <= b.facts.Now
	})
}

// wakeEach wakes the chosen sessions in order of id, so that the same events always give the same steps.
func (b *Broker) wakeEach(chosen func(*session) bool) {
	var list []*session
	for _, s := range b.sessions {
		if chosen(s) {
			list = append(list, s)
		}
	}
	b.wakeInOrder(list)
}

func byID(x, y *session) int { return cmp.Compare(x.id, y.id) }

func (b *Broker) wakeInOrder(list []*session) {
	slices.SortFunc(list, byID)
	for _, s := range list {
		b.wake(s)
	}
}

func (b *Broker) now() view.Noted {
	return view.Noted{At: b.facts.Time, Epoch: b.facts.View.Plan.Epoch}
}

// until is the time left before a moment. A correction of the Body's time does not change it.
func (b *Broker) until(moment view.Noted) time.Duration {
	return time.Duration(b.facts.View.Clock.Corrected(moment.At, moment.Epoch) - b.facts.Time)
}

func after(moment view.Noted, seconds uint32) view.Noted {
	moment.At += int64(seconds) * int64(time.Second)
	return moment
}

// hasPassed reports whether a session has had no connection for so long, and otherwise sets its timer.
func (b *Broker) hasPassed(s *session, seconds uint32) bool {
	left := b.until(after(s.Since, seconds))
	if seconds == 0 || left <= 0 {
		return true
	}
	b.setTimer(s, b.facts.Now+left)
	return false
}

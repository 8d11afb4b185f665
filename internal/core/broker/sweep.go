package broker

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// sweep is the search for retained messages that have expired, which would otherwise go only when someone asked for them.
type sweep struct {
	// first is when the earliest expires, or zero if none does. It is stored, so that a new leader need not search.
	first view.Noted
	// While a search is under way, it has come to the topic from, and found is the earliest expiry of what it has left.
	searching bool
	from      string
	found     view.Noted
	// restUntil keeps searches apart.
	restUntil time.Duration
}

func (b *Broker) lower(moment *view.Noted, to view.Noted) {
	if to != (view.Noted{}) && (*moment == view.Noted{} || b.until(to) < b.until(*moment)) {
		*moment = to
	}
}

// noteExpiry follows the retaining of a message.
func (b *Broker) noteExpiry(it *item) {
	b.lower(&b.sweep.first, it.expires)
	b.lower(&b.sweep.found, it.expires)
}

func (b *Broker) sweepDue() time.Duration {
	switch {
	case b.sweep.searching:
		return 0
	case b.sweep.first == view.Noted{}:
		return timing.Never
	}
	return max(b.facts.Now+b.until(b.sweep.first), b.sweep.restUntil)
}

// sweepRetained searches one page, if it is time to.
func (b *Broker) sweepRetained() {
	w := &b.sweep
	if b.facts.Now < b.sweepDue() {
		return
	}
	if !w.searching {
		w.from, w.found = "", view.Noted{}
	}
	pairs, next, more := b.store.scan(retainedTable, w.from, scanKeys)
	for _, pair := range pairs {
		if it, _ := b.store.readItem(pair.Value); b.expired(&it) {
			b.forgetRetained(string(pair.Key), pair.Value, &it)
			b.linger()
		} else {
			b.lower(&w.found, it.expires)
		}
	}
	if w.from, w.searching = next, more; !more {
		w.first, w.restUntil = w.found, b.facts.Now+sweepGap
		b.linger()
	}
}

// sweepQueue removes what has expired from the front of a queue, and sets a timer for the next.
func (b *Broker) sweepQueue(s *session) {
	for ; s.waiting.count > 0; s.waiting.pop() {
		it, _ := s.waiting.front()
		switch {
		case it.expires == view.Noted{} && !b.isStale(s, &it):
			return
		case b.tired():
			b.wake(s)
			return
		case !b.lapsed(s, &it):
			b.setTimer(s, b.facts.Now+b.timeLeft(&it))
			return
		}
		b.touch(s)
	}
}

const stayedAway = "it stayed away for over a minute after its host was lost"

// lapsed reports whether a queued item has expired. The owner hears of that unless its publisher asked for it.
func (b *Broker) lapsed(s *session, it *item) bool {
	if b.isStale(s, it) {
		b.dropItem(s, it, commandDropped, stayedAway)
		return true
	}
	if !b.expired(it) {
		return false
	}
	if it.commanded {
		b.dropItem(s, it, commandDropped, "they waited longer than their mqtt_out's expiry")
	}
	return true
}

// isStale reports whether an item is too late for its session, and no other member of a group may take it either.
func (b *Broker) isStale(s *session, it *item) bool {
	return b.isTooLate(s, it) && (it.group == "" || b.messageIn(it).QoS == 0)
}

// isTooLate reports whether an item that only a failover has kept for a session is too old for that to act on.
func (b *Broker) isTooLate(s *session, it *item) bool {
	if it.replay != "" || it.qos > 0 && it.id > s.Renewed {
		return false
	}
	stale := it.qos == 0 && it.id < s.Stale
	if limit := b.tooOldFor(s); limit != (view.Noted{}) && it.arrived != (view.Noted{}) {
		stale = stale || b.mayBeOlder(it.arrived, -b.until(limit))
	}
	return stale
}

// tooOldFor is what TooOld would be if a session's client were back now. Stale would not do alone, since
// the wait for a client starts only once the Body is up to notice its loss.
func (b *Broker) tooOldFor(s *session) view.Noted {
	age := max(staleAge, time.Duration(s.Grace)*time.Second)
	if s.connected() || !b.mayBeOlder(s.HeardAt, age) {
		return s.TooOld
	}
	limit := b.now()
	limit.At -= int64(age)
	return limit
}

// mayBeOlder goes by the greatest age that a moment may have, since no calendar need have shown the length of an outage.
func (b *Broker) mayBeOlder(moment view.Noted, than time.Duration) bool {
	at, sure := b.facts.View.Clock.Earliest(moment)
	return !sure || time.Duration(b.facts.Time-at) > than
}

func (b *Broker) expired(it *item) bool {
	return it.expires != view.Noted{} && b.timeLeft(it) <= 0
}

// timeLeft is that of an item that expires. An mqtt_out's goes by the greatest age that it may have.
func (b *Broker) timeLeft(it *item) time.Duration {
	if !it.commanded {
		return b.until(it.expires)
	}
	if at, sure := b.facts.View.Clock.Earliest(it.expires); sure {
		return time.Duration(at - b.facts.Time)
	}
	return 0
}

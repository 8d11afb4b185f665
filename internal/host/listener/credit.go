package listener

import (
	"cmp"
	"time"
)

// The events that are not yet saved may weigh so much, for one connection and for all. Past that, sockets are not read.
// A flood from one client therefore puts little in the way of another's message.
const connCredit, hubCredit = 64 << 10, 2 * maxPacketBytes

// eventCredit is the most that one event takes of its connection's. Large ones go one at a time, but do not wait for acknowledgements that linger.
const eventCredit = connCredit * 9 / 16

const (
	// Where commits are slow, a connection may have connCredit for each creditTime that they take, up to widestCredit.
	creditTime, widestCredit = 10 * time.Millisecond, hubCredit / 4
	// timingGap is the least time between two events that are timed.
	timingGap = time.Millisecond
)

// allowance lets a connection keep its rate while commits are slow, unless its events would then queue ahead
// of other clients'. The hub's lock guards it. See journal/cards.md.
type allowance struct {
	// unsaved is the credit that all connections have taken.
	unsaved int64
	// queued and answered count events.
	queued, answered uint64
	timed            []timedEvent
	// commit is how long an event takes that has little ahead of it, as of commitAt.
	commit   time.Duration
	commitAt time.Time
	// fits, unless 0, is how much can be unsaved without a queue.
	fits int64
}

type timedEvent struct {
	number      uint64
	at          time.Time
	ahead, size int64
}

// size is what a lone connection may have unsaved.
func (a *allowance) size() int64 {
	return max(min(cmp.Or(a.fits, widestCredit), connCredit*int64(a.commit)/int64(creditTime), widestCredit), connCredit)
}

// take adds to what a connection has, if it may. Past connCredit it may have no more than is left of
// twice the size. So floods leave room for a newcomer, and all of them together stay within that.
func (a *allowance) take(has *int64, cost int64) bool {
	if *has+cost > connCredit && (cost == eventCredit || *has+cost > 2*a.size()-a.unsaved-cost) {
		return false
	}
	*has, a.unsaved = *has+cost, a.unsaved+cost
	return true
}

// queue follows each event on its way to the broker.
func (a *allowance) queue(awaited bool, now time.Time) {
	if a.queued++; awaited && (len(a.timed) == 0 || now.Sub(a.timed[len(a.timed)-1].at) >= timingGap) {
		a.timed = append(a.timed, timedEvent{a.queued, now, a.unsaved, a.size()})
	}
}

// answer follows each that is saved. A stall makes many late at once, so in a round trip each estimate worsens by half at most.
func (a *allowance) answer(cost int64, clock func() time.Time) {
	a.unsaved -= cost
	if a.answered++; len(a.timed) == 0 || a.timed[0].number != a.answered {
		return
	}
	e, now := a.timed[0], clock()
	a.timed = a.timed[1:]
	took := max(now.Sub(e.at), 1)
	if e.ahead <= connCredit/2 && !e.at.Before(a.commitAt) {
		// A card's syncs vary widely, and it is the slower ones that the credit has to cover.
		if a.commit, a.commitAt = cmp.Or(a.commit, took), now; took > a.commit {
			a.commit += min(took-a.commit, a.commit) / 2
		} else {
			a.commit -= (a.commit - took) / 8
		}
	}
	// By Little's law, this much passes in an eighth more than a commit's time.
	ahead := min(e.ahead, e.size)
	switch fits := ahead * (a.commit + a.commit/8).Microseconds() / max(took.Microseconds(), 1); {
	case fits >= ahead:
		a.fits = max(cmp.Or(a.fits, widestCredit), fits)
	case ahead > max(e.size/2, connCredit):
		a.fits = min(a.size(), max(fits, e.size/2))
	}
}

// takeCredit takes an event's share of its connection's. Otherwise it returns what is closed once that may be possible.
func (ch *channel) takeCredit(cost int64) (wait <-chan struct{}) {
	ch.hub.mu.Lock()
	defer ch.hub.mu.Unlock()
	if ch.hub.allowance.take(&ch.unsaved, cost) {
		return nil
	}
	if ch.relieved == nil {
		ch.relieved = make(chan struct{})
	}
	return ch.relieved
}

// awaitCredit fails only if the hub has ended.
func (ch *channel) awaitCredit(cost int64) error {
	ch.turn.Lock()
	defer ch.turn.Unlock()
	for wait := ch.takeCredit(cost); wait != nil; wait = ch.takeCredit(cost) {
		select {
		case <-wait:
		case <-ch.hub.ctx.Done():
			return ch.hub.ctx.Err()
		}
	}
	return nil
}

func (ch *channel) allSaved() bool {
	ch.hub.mu.Lock()
	defer ch.hub.mu.Unlock()
	return ch.unsaved == 0
}

// returnCredit needs the hub's lock.
func (ch *channel) returnCredit(cost int64) {
	if ch.unsaved -= cost; ch.relieved != nil {
		close(ch.relieved)
		ch.relieved = nil
	}
}

package leader

import (
	"cmp"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/invariant"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// entryBytes is the size past which the leader starts another log entry.
const entryBytes = 512 << 10

// A trip between crowded hosts often takes over timing.HoldTime. An entry that gave up then would hold each value once
// more, and need a second commit, just when the machine has least to spare. So it waits for up to crowdedHold.
const crowdedHold = 200 * time.Millisecond

// proposer gathers records into log entries, and follows each until it is saved.
type proposer struct {
	closed     []*closedEntry
	entry      draft
	flowedAt   time.Duration
	entryBegan time.Duration
	// stampedAt is when the open entry got its present time.
	stampedAt time.Duration
	// lastRecords were in the last entry, and so are a guess at the next.
	lastRecords int
	// awaited is set if the entry holds a command that someone waits for, and flowing if it holds values.
	awaited, flowing bool
	keepFrom         uint64
	// stampSpent is set once a component that sorts its sources may have been told that nothing more enters at the present time.
	stampSpent bool
	// waiters stand for the records that are proposed but not applied. Of the first one's sends, applied are.
	waiters      []waiter
	applied      uint64
	unsavedBytes int
	progressAt   time.Duration
	// quickest is the least time that a commit has taken, and timing is set while progressAt is when one began.
	quickest time.Duration
	timing   bool
}

// waiter says who is told when a record is saved. The sends of one entry whose operations are consecutive share one.
type waiter struct {
	link *streamServer
	size int
	// Sends have the first one's operation, and a step has an epoch.
	operation, sends uint64
	epoch            uint64
	then             func(record.Result)
}

// absorb reports whether w now stands for the next record too.
func (w *waiter) absorb(next *waiter) bool {
	follows := w.sends > 0 && next.sends > 0 && w.link == next.link && w.operation+w.sends == next.operation
	if follows {
		w.sends, w.size = w.sends+next.sends, w.size+next.size
	}
	return follows
}

// append adds a record to the log if the speculative state accepts it. The record must not change afterwards.
func (l *Leader) append(rec []byte, w waiter) (record.Result, *record.Rejection) {
	l.endLingering()
	l.keepStampFresh(rec)
	if l.entry.size >= entryBytes || l.entry.size > packedHere && l.entry.size+len(rec) >= record.MostPackedBytes {
		l.close()
	}
	return l.addRecord(rec, w)
}

// addRecord is append for the entry as it stands.
func (l *Leader) addRecord(rec []byte, w waiter) (record.Result, *record.Rejection) {
	m := l.member
	began := l.present().Time // a plan may correct it
	result, rejection := l.speculative.Apply(rec)
	if rejection != nil {
		return result, rejection
	}
	opens := l.entry.size == 0
	if opens {
		l.entry = draft{time: began, keepFrom: l.keepFrom, records: make([][]byte, 0, l.lastRecords)}
		l.entryBegan, l.stampedAt = m.Now, m.Now
	}
	l.entry.add(rec)
	if len(l.waiters) == 0 {
		l.progressAt, l.timing = m.Now, true
	}
	if w.link != nil {
		l.flowing, l.flowedAt = true, m.Now
	}
	w.size = len(rec)
	if l.unsavedBytes += w.size; opens || len(l.waiters) == 0 || !l.waiters[len(l.waiters)-1].absorb(&w) {
		l.waiters = append(l.waiters, w)
	}
	return result, nil
}

// present returns the speculative state, with the time that the next record would have.
func (l *Leader) present() *ledger.Speculative {
	if l.entry.size == 0 {
		l.speculative.Time = l.clock.BodyTime(l.speculative)
	}
	return l.speculative
}

// keepStampFresh sees that the next record's time is no older than timing.StampTime, which is all that runners allow for.
// Both the open entry and the round itself may be older than what has arrived since.
// Steps and acknowledgements may have an older time, since no component sees it.
func (l *Leader) keepStampFresh(rec []byte) {
	m := l.member
	began, stamped := m.Now, m.Now
	if l.entry.size > 0 {
		began, stamped = l.entryBegan, l.stampedAt
	}
	now, seen := m.Env.Now(), len(rec) == 0 || rec[0] != record.KindStep && rec[0] != record.KindAcks
	overdue, stale := now-began > timing.HoldTime, seen && (l.stampSpent || now-stamped > timing.StampTime)
	if !overdue && !stale {
		return
	}
	if m.Now = now; overdue {
		l.ProposeIfRipe()
	}
	if !seen {
		return
	}
	if l.stampSpent = false; overdue || l.speculative.View.Version < record.StampsSince {
		l.close()
	} else if l.entry.size > 0 {
		if _, rejection := l.addRecord(record.Stamp(l.clock.BodyTime(l.speculative)), waiter{}); rejection != nil {
			l.fail(rejection.Reason)
		}
		l.stampedAt = now
	}
}

// command appends a command, and calls then, if it is not nil, once that is saved.
func (l *Leader) command(command record.Command, then func(record.Result)) (record.Result, *record.Rejection) {
	if command.Deploy != nil {
		l.expireBeforeDeploy(command.Deploy)
	} else if command.Plan != nil {
		l.expireBeforePlan(command.Plan)
	}
	l.endLingering() // before a Sum is taken
	// While values flow, an acknowledgement rides with the next of them rather than take a sync.
	before, rides := l.speculative.View, command.Ack != nil && l.member.Now-l.flowedAt < timing.RideTime
	result, rejection := l.append(l.speculative.Encode(command), waiter{then: then})
	l.awaited = l.awaited || rejection == nil && !rides
	if l.speculative.View != before {
		l.reconsider(before)
	}
	return result, rejection
}

// decide appends a command of the leader's own, which the speculative state has no reason to reject.
func (l *Leader) decide(command record.Command, then func(record.Result)) {
	l.salt(&command)
	if _, rejection := l.command(command, then); rejection != nil {
		l.fail(rejection.Reason)
	}
}

// confirm calls then once everything so far is saved, which shows that this leader still led.
func (l *Leader) confirm(then func()) {
	l.decide(record.Command{Barrier: &struct{}{}}, func(record.Result) { then() })
}

// ProposeIfRipe keeps the entry open while runners are working on values that it holds. Their
// steps then share its commit, and nothing that anyone waits to see is in it yet.
func (l *Leader) ProposeIfRipe() {
	if l.proposePacked(); l.entry.size == 0 {
		return
	}
	overdue := l.member.Now >= l.ripeAt()
	if overdue && l.flowing {
		for _, link := range l.servers {
			link.fed = false // it may owe no step, as for a paused component
		}
	}
	working := slices.ContainsFunc(l.servers, func(link *streamServer) bool { return link.fed })
	if l.flowing && !working || l.awaited || l.speculative.Handed || overdue {
		l.close()
	}
}

func (l *Leader) ripeAt() time.Duration {
	switch {
	case l.flowing && l.member.Condition.Crowded:
		return l.entryBegan + crowdedHold
	case l.flowing:
		return l.entryBegan + timing.HoldTime
	}
	return l.entryBegan + timing.RideTime
}

// propose hands Raft all that has been gathered, now.
func (l *Leader) propose() {
	if entry := l.cutEntry(); entry.size > 0 {
		l.closed = append(l.closed, &closedEntry{draft: entry})
	}
	l.proposeClosed()
}

// takeEntry leaves it to the caller to propose the entry that has been gathered.
func (l *Leader) takeEntry() []byte {
	l.proposeClosed()
	entry := l.cutEntry()
	return entry.join()
}

func (l *Leader) cutEntry() draft {
	entry := l.entry
	if entry.size > 0 {
		entry.spent = l.speculative.EndEntry()
		l.entry, l.awaited, l.flowing, l.lastRecords = draft{}, false, false, len(entry.records)
	}
	return entry
}

// Applied follows the ledger through this term's records.
func (l *Leader) Applied(result record.Result, rejection *record.Rejection) {
	if rejection != nil || len(l.waiters) == 0 {
		l.fail("the log and its tip disagree")
		l.waiters = nil
		return
	}
	if l.applied++; l.applied < l.waiters[0].sends {
		return
	}
	if took := max(l.member.Now-l.progressAt, 1); l.timing {
		l.quickest, l.timing = min(cmp.Or(l.quickest, took), took), false
	}
	w := l.waiters[0]
	l.waiters[0], l.waiters, l.applied = waiter{}, l.waiters[1:], 0
	l.progressAt, l.unsavedBytes = l.member.Now, l.unsavedBytes-w.size
	l.storage.Applied(w.size)
	l.count(&w)
	if len(l.waiters) == 0 && !l.broken {
		invariant.Check(l.unsavedBytes == 0, "no room is taken while nothing is unsaved")
		invariant.Check(l.speculative.View.Head == l.saved.View.Head, "the tip has the saved history while nothing is unsaved")
	}
	if l.saved.View != l.told {
		l.tellView()
	}
	switch {
	case w.then != nil:
		w.then(result)
	case w.epoch != 0:
		w.link.stepSaved(w)
	case w.link != nil:
		w.link.tellSaved(w.operation, w.sends)
	}
}

// path is what the members' credit needs from the leader. The commit's time is coarse, so that it is seldom news.
func (l *Leader) path() credit.Path {
	return credit.Path{
		Commit: l.quickest.Truncate(timing.QueueTime / 4), Alone: l.company.Alone, Crowded: l.member.Condition.Crowded,
		// A holder fetches a blob once it has applied its reservation.
		OnlySyncs: l.drains() && len(l.speculative.Reserved) == 0,
	}
}

package body

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/ledger"
	"github.com/hearthnet/bodyline/internal/wire"
)

const (
	// entryBytes is the size past which the leader starts another log entry.
	entryBytes = 512 << 10
	// holdTime is the longest that an entry waits for steps that would share its commit.
	holdTime = 5 * time.Millisecond
)

// proposer gathers records into log entries, and follows each until it is saved.
type proposer struct {
	entry      []byte
	entryHint  int
	flowedAt   time.Duration
	entryBegan time.Duration
	// awaited is set if the entry holds a command that someone waits for, and flowing if it holds values.
	awaited, flowing bool
	keepFrom         uint64
	// waiters has one element for each record that is proposed but not applied.
	waiters      []waiter
	unsavedBytes int
	progressAt   time.Duration
}

// waiter says who is told when a record is saved.
type waiter struct {
	link *downlink
	// size is that of the record, and unwrapped that of any parcel that it stands for.
	size, unwrapped int
	// A send has an operation, a sender and a range, and a step has an epoch.
	operation, sender, first, last uint64
	epoch                          uint64
	then                           func(ledger.Result)
}

// append adds a record to the log if the tip accepts it. The record must not change afterwards.
func (l *leader) append(record []byte, w waiter) (ledger.Result, *ledger.Rejection) {
	m := l.member
	if len(l.entry) >= entryBytes {
		l.propose()
	}
	if len(l.entry) == 0 {
		l.tip.Time = l.time()
	}
	began := l.tip.Time // a plan may correct it
	result, rejection := l.tip.Apply(record)
	if rejection != nil {
		return result, rejection
	}
	if len(l.entry) == 0 {
		l.entry = ledger.BeginEntry(make([]byte, 0, max(l.entryHint, len(record)+32)), began, l.keepFrom)
		l.entryBegan = m.now
	}
	l.entry = wire.AppendBytes(l.entry, record)
	if len(l.waiters) == 0 {
		l.progressAt = m.now
	}
	if w.link != nil {
		l.flowing, l.flowedAt = true, m.now
	}
	w.size = len(record)
	l.waiters, l.unsavedBytes = append(l.waiters, w), l.unsavedBytes+w.size
	if w.sender != 0 {
		l.charge(w.sender, w.size)
	}
	return result, nil
}

// command appends a command, and calls then, if it is not nil, once that is saved.
func (l *leader) command(command ledger.Command, then func(ledger.Result)) (ledger.Result, *ledger.Rejection) {
	before := l.tip.View
	result, rejection := l.append(l.tip.Encode(command), waiter{then: then})
	// While values flow, an acknowledgement rides with the next of them rather than take a sync.
	rides := command.Ack != nil && l.member.now-l.flowedAt < holdTime
	l.awaited = l.awaited || rejection == nil && !rides
	if l.tip.View != before {
		l.reconsider(before)
	}
	return result, rejection
}

// decide appends a command of the leader's own, which the tip has no reason to reject.
func (l *leader) decide(command ledger.Command, then func(ledger.Result)) {
	if _, rejection := l.command(command, then); rejection != nil {
		l.fail(rejection.Reason)
	}
}

// confirm calls then once everything so far is saved, which shows that this leader still led.
func (l *leader) confirm(then func()) {
	l.decide(ledger.Command{Barrier: &struct{}{}}, func(ledger.Result) { then() })
}

// proposeIfRipe keeps the entry open while runners are working on values that it holds. Their
// steps then share its commit, and nothing that anyone waits to see is in it yet.
func (l *leader) proposeIfRipe() {
	if len(l.entry) == 0 {
		return
	}
	working := slices.ContainsFunc(l.downlinks, func(link *downlink) bool { return link.fed })
	if l.flowing && !working || l.awaited || l.tip.Handed || l.member.now >= l.entryBegan+holdTime {
		l.propose()
	}
}

// propose hands the entry that has been gathered to Raft.
func (l *leader) propose() {
	if entry := l.takeEntry(); entry != nil && !l.broken && !l.member.replica.Propose(entry) {
		l.fail("Raft dropped a proposal")
	}
}

func (l *leader) takeEntry() []byte {
	entry := l.entry
	if entry != nil {
		l.awaited, l.flowing, l.tip.Handed = false, false, false
		l.entry, l.entryHint = nil, min(len(entry)+len(entry)/4, entryBytes)
	}
	return entry
}

// applied follows the ledger through this term's records.
func (l *leader) applied(result ledger.Result, rejection *ledger.Rejection) {
	if rejection != nil || len(l.waiters) == 0 {
		l.fail("the log and its tip disagree")
		l.waiters = nil
		return
	}
	w := l.waiters[0]
	l.waiters[0], l.waiters = waiter{}, l.waiters[1:]
	l.unsavedBytes, l.progressAt = l.unsavedBytes-w.size, l.member.now
	l.appliedBytes += int64(w.size + w.unwrapped)
	if l.saved.View != l.told {
		l.tellView()
	}
	switch {
	case w.then != nil:
		w.then(result)
	case w.epoch != 0:
		w.link.stepSaved(w)
	case w.link != nil:
		l.charge(w.sender, -w.size)
		w.link.sendSaved(w)
	}
}

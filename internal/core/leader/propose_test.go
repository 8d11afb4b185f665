package leader

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

// A runner makes no step of values for a paused component, and none of the usual kind for bulk.
func TestARunnerThatMakesNoStepHoldsUpOnlyOneEntry(t *testing.T) {
	l := solo(t)
	silent := &streamServer{fed: true}
	l.servers = append(l.servers, silent)
	waits := func() bool {
		_, _ = l.append(l.speculative.Encode(record.Command{Barrier: &struct{}{}}), waiter{link: silent})
		l.ProposeIfRipe()
		return l.entry.size > 0
	}
	if !waits() {
		t.Fatal("the first entry did not wait for the step")
	}
	l.member.Now += timing.HoldTime
	if l.ProposeIfRipe(); waits() {
		t.Error("the next entry waits too")
	}
}

func TestEntriesKeepTheirOrderWhileOneIsCompressedApart(t *testing.T) {
	l := solo(t)
	l.member.Replica.Campaign(0)
	l.member.Replica.Advance()
	closeOne := func(size int) {
		l.entry.add(make([]byte, size))
		l.close()
	}
	if closeOne(1); len(l.closed) != 0 {
		t.Fatal("a small entry waits")
	}
	closeOne(packedHere + 1)
	if closeOne(1); len(l.closed) != 2 {
		t.Fatalf("%d entries wait, and not the large one with its successor", len(l.closed))
	}
	if l.takeEntry(); len(l.closed) != 0 {
		t.Error("a change of holders would overtake them")
	}
}

func TestARecordIsNotStampedWithTheTimeBeforeAPause(t *testing.T) {
	const pause = 10 * timing.HoldTime
	for name, meanwhile := range map[string]func(*Leader){
		"the entry is open":                func(*Leader) {},
		"the entry is open in a new round": func(l *Leader) { l.member.Begin(l.member.Env.Now()) },
		"the round goes on":                func(l *Leader) { l.close() },
	} {
		l := solo(t)
		stamp := func() int64 {
			_, _ = l.append(l.speculative.Encode(record.Command{Barrier: &struct{}{}}), waiter{})
			return l.speculative.Time
		}
		l.clock.Lead(l.speculative, 1)
		before := stamp()
		l.member.Env.(*coretest.Env).Clock += pause
		meanwhile(l)
		if passed := time.Duration(stamp() - before); passed != pause {
			t.Errorf("%s: the second record is stamped %v after the first", name, passed)
		}
	}
}

// A timer allows only for StampTime, but to end the entry that often would cost each wave a second commit.
func TestTheTimeMovesOnWithinAnEntry(t *testing.T) {
	l := solo(t)
	l.clock.Lead(l.speculative, 1)
	stamp := func() int64 {
		_, _ = l.append(l.speculative.Encode(record.Command{Barrier: &struct{}{}}), waiter{})
		return l.speculative.Time
	}
	began := stamp()
	l.member.Env.(*coretest.Env).Clock += 2 * timing.StampTime
	if passed := time.Duration(stamp() - began); passed != 2*timing.StampTime {
		t.Errorf("the second record is stamped %v after the first", passed)
	}
	l.saved.Apply(l.saved.Index+1, l.saved.Term, l.takeEntry(), func(_ record.Result, rejection *record.Rejection) {
		if rejection != nil {
			t.Error(rejection.Reason)
		}
	})
	if l.saved.Time != l.speculative.Time || len(l.waiters) != 3 {
		t.Errorf("a replica has the time %d after %d records, and the leader %d", l.saved.Time, len(l.waiters), l.speculative.Time)
	}
}

func TestACrowdedLeaderWaitsLongerForStepsButStampsNothingElseEarly(t *testing.T) {
	l := solo(t)
	l.clock.Lead(l.speculative, 1)
	runner := &streamServer{fed: true}
	l.servers, l.member.Condition.Crowded = append(l.servers, runner), true
	stamp := func(rec []byte) int64 {
		_, _ = l.append(rec, waiter{link: runner})
		l.ProposeIfRipe()
		return l.speculative.Time
	}
	barrier := record.Command{Barrier: &struct{}{}}
	began := stamp(l.speculative.Encode(barrier))
	l.member.Env.(*coretest.Env).Clock += 2 * timing.HoldTime
	if stamp(new(record.Step).Append(nil)) != began || l.entry.size == 0 {
		t.Error("the entry did not wait for a late step")
	}
	if passed := time.Duration(stamp(l.speculative.Encode(barrier)) - began); passed != 2*timing.HoldTime {
		t.Errorf("a later command is stamped %v after the first", passed)
	}
	l.member.Now += crowdedHold
	if l.ProposeIfRipe(); l.entry.size > 0 {
		t.Error("the entry waits for ever")
	}
}

package leader

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// A runner makes no step of values for a paused component, and none of the usual kind for bulk.
func TestARunnerThatMakesNoStepHoldsUpOnlyOneEntry(t *testing.T) {
	l := solo(t)
	silent := &streamServer{fed: true}
	l.servers = append(l.servers, silent)
	waits := func() bool {
		_, _ = l.append(l.speculative.Encode(ledger.Command{Barrier: &struct{}{}}), waiter{link: silent})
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
		l.entry = draft{small: make([]byte, size), size: size}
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

func TestAnEntryThatOutlastedAPauseTakesNoMoreRecords(t *testing.T) {
	if known.Bug(t, "stamped 0 ns after") {
		return
	}
	l := solo(t)
	stamp := func() int64 {
		_, _ = l.append(l.speculative.Encode(ledger.Command{Barrier: &struct{}{}}), waiter{})
		return l.speculative.Time
	}
	l.clock.Lead(l.speculative, 1)
	before := stamp()
	l.member.Now += 10 * timing.HoldTime
	if passed := stamp() - before; passed != int64(10*timing.HoldTime) {
		t.Errorf("the second record is stamped %d ns after the first", passed)
	}
}

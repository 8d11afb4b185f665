package body

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
)

func TestStrainFollowsLastingWaitsAndNotStalls(t *testing.T) {
	var s strain
	now := time.Hour
	endure := func(length, wait time.Duration) uint64 {
		for end := now + length; now < end; {
			now += max(wait, 10*time.Millisecond)
			s.note(now, wait)
			s.finishedAt = now
		}
		return s.level()
	}
	for range 10 {
		if endure(time.Second, 5*time.Millisecond); endure(3*time.Second, 3*time.Second) != 0 {
			t.Fatal("a stall counts as strain")
		}
	}
	some, hopeless, over := endure(3*time.Second, (bearableWait+hopelessWait)/2), endure(time.Minute, 5*time.Second), endure(2*time.Second, 0)
	if some != strainLevels/2 || hopeless != strainLevels || over != 0 {
		t.Errorf("the levels are %d, %d and then %d", some, hopeless, over)
	}
}

func TestABacklogIsStrainOnlyOnABusyHost(t *testing.T) {
	level := func(length, wait time.Duration) uint64 {
		var s strain
		for now := time.Duration(0); now < length; now += 100 * time.Millisecond {
			s.note(now, wait)
		}
		return s.level()
	}
	brief, alone, crowded := level(backlogTime, bearableWait), level(time.Hour, time.Millisecond), level(2*backlogTime, bearableWait)
	if brief != 0 || alone != 0 || crowded != strainLevels {
		t.Errorf("the levels are %d, %d and %d", brief, alone, crowded)
	}
}

func TestOnlyAMemberThatValuesWaitForHasThemRefused(t *testing.T) {
	const self, gateway, runner, holder, otherHolder, idle = 0, 1, 2, 3, 4, 5
	refusedShare := func(level uint64, strained ...int) float64 {
		m, _ := loopedMember()
		l := &leader{member: m, saved: &ledger.Ledger{}, replanner: replanner{running: 7}}
		l.saved.View = &ledger.View{Holders: ledger.Holders{Voters: []uint64{1 + self, 1 + holder, 1 + otherHolder}}}
		for i := range uint64(idle + 1) {
			l.downlinks = append(l.downlinks, &downlink{line: line{member: m, peer: &peer{}}, hello: hello{Seat: 1 + i}, epoch: 6})
		}
		l.downlinks[self].peer, l.downlinks[runner].epoch = m.me, l.running
		for _, i := range strained {
			l.downlinks[i].strain = level
		}
		var refused time.Duration
		for ; m.now < shedPeriod; m.now += time.Millisecond {
			if l.bottleneck(l.downlinks[gateway]) != nil {
				refused += time.Millisecond
			}
		}
		return refused.Seconds() / shedPeriod.Seconds()
	}
	for _, strained := range [][]int{{self}, {gateway}, {runner}, {holder, otherHolder}, {self, gateway, runner}} {
		if some, all := refusedShare(strainLevels/4, strained...), refusedShare(strainLevels, strained...); some != 0.25 || all != 1 {
			t.Errorf("with %v strained, %v of the values are refused, and at worst %v", strained, some, all)
		}
	}
	if share := refusedShare(strainLevels, holder, idle); share != 0 {
		t.Errorf("%v of the values are refused for members that nobody waits for", share)
	}
}

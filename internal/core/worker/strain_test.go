package worker

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/msg"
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
	if some != msg.StrainLevels/2 || hopeless != msg.StrainLevels || over != 0 {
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
	if brief != 0 || alone != 0 || crowded != msg.StrainLevels {
		t.Errorf("the levels are %d, %d and %d", brief, alone, crowded)
	}
}

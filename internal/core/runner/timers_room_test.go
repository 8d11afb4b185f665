package runner

import (
	"testing"
	"time"
)

func TestTheUnitWithTheMostTimersWaitsWhileTheyHaveNoRoom(t *testing.T) {
	w, c := startWaits(t, 100)
	s := w.sites[0]
	held, complete := s.TimerBytes()
	if held < 100*timerMemory || held > 200*timerMemory || !complete {
		t.Fatalf("100 timers count as %d bytes, complete: %v", held, complete)
	}
	s.SetTimerRoom(held)
	w.sendAt(time.Second, 101)
	w.rest()
	if ousted := s.Ousted(); len(ousted) != 1 || ousted[0].Component != c {
		t.Fatalf("ousted are %v, want component %d", ousted, c)
	}
	w.sendAt(2*time.Second, -1, -2, 0)
	w.rest()
	w.expect("out", "")

	s.SetTimerRoom(2 * held)
	w.rest()
	w.expect("out", "0")
	if after, _ := s.TimerBytes(); after >= held || len(s.Ousted()) > 0 {
		t.Errorf("99 timers count as %d bytes and 100 as %d, and ousted are %v", after, held, s.Ousted())
	}
}

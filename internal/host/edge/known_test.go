package edge

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

func TestAHostThatIsPausedAfterItsLastCheckDoesNotAct(t *testing.T) {
	if known.Bug(t, "late actions: got [1]") {
		return
	}
	w, l := newLamp(t, false)
	l.during = func(uint64) error {
		err := l.lease()
		w.now += time.Minute
		w.moveAway()
		return err
	}
	w.place()
	w.hand(3)
	w.run(time.Hour)
	equal(t, "late actions", l.acted, nil)
}

func TestALostHostLeavesInDoubtOnlyWhatItBegan(t *testing.T) {
	if known.Bug(t, "never begun") {
		return
	}
	w, l := newLamp(t, false)
	l.during = func(seq uint64) error {
		if seq == 300 {
			w.edges.Stop()
			w.moveAway()
		}
		return nil
	}
	w.place()
	w.hand(1000)
	w.run(time.Hour)
	if last := w.doubts[len(w.doubts)-1].Seq; last > 300 {
		t.Fatalf("%d values that were never begun are in doubt", last-300)
	}
}

package view

import (
	"testing"
)

func TestACorrectionMovesOnlyTheTimersThatWereWrong(t *testing.T) {
	var clock Clock
	for _, plan := range []Plan{
		{Epoch: 1, Term: 2, Retiming: &Retiming{Fresh: true}},
		{Epoch: 5, Term: 3, Retiming: &Retiming{Fresh: true, Unset: true}},
		{Epoch: 7, Term: 3, Retiming: &Retiming{By: 100}},
		{Epoch: 9, Term: 4, Retiming: &Retiming{By: -30}},
	} {
		clock = clock.After(&plan)
	}
	if clock.Term != 3 || clock.Unset || clock.Skew != 70 {
		t.Errorf("the clock is %+v", clock)
	}
	// Before epoch 5 the step forward is time that passed while the Body was down.
	for epoch, want := range map[uint64]int64{4: -30, 5: 70, 6: 70, 7: -30, 9: 0} {
		if got := clock.Corrected(0, epoch); got != want {
			t.Errorf("a timer of epoch %d moves by %d, not %d", epoch, got, want)
		}
	}
}

func TestAnEasedTimeNeitherStepsBackNorHurries(t *testing.T) {
	var clock Clock
	last := clock.At(0)
	for steady := int64(1); steady <= 2000; steady++ {
		if steady == 100 || steady == 300 {
			clock = clock.After(&Plan{Retiming: &Retiming{Ease: 30, From: steady}})
		}
		now := clock.At(steady)
		if now < last || now > last+1 {
			t.Fatalf("at %d the time went from %d to %d", steady, last, now)
		}
		last = now
	}
	if last != 2000-60 {
		t.Errorf("the time ended at %d", last)
	}
}

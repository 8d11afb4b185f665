package view

import (
	"math/rand/v2"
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

func TestATimerThatOutlivesManyStepsIsNeverEarly(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		clock := Clock{}.After(&Plan{Epoch: 1, Retiming: &Retiming{Fresh: true, Gap: 1}})
		const last = 2 * keptCorrections
		var steps [last + 1]int64
		for epoch := uint64(2); epoch <= last; epoch++ {
			steps[epoch] = 2*random.Int64N(1000) - 999
			clock = clock.After(&Plan{Epoch: epoch, Retiming: &Retiming{By: steps[epoch], Joins: true}})
		}
		var since int64
		for epoch := uint64(last); epoch > 0; epoch-- {
			got := clock.Corrected(0, epoch)
			if exact := last-epoch < keptCorrections; got < since || exact && got != since {
				t.Fatalf("seed %d: the %d steps since a timer was set add up to %d, and moved it by %d", seed, last-epoch, since, got)
			}
			since += steps[epoch]
		}
		if len(clock.Corrections) > keptCorrections {
			t.Fatalf("it keeps %d corrections", len(clock.Corrections))
		}
	}
}

func TestAStepOfFormat3ForgetsTheOldestCorrection(t *testing.T) {
	var clock Clock
	for epoch := range uint64(100) {
		clock = clock.After(&Plan{Epoch: epoch + 2, Retiming: &Retiming{By: 1}})
	}
	if got := clock.Corrected(0, 1); got != 64 {
		t.Errorf("an old log now moves a time by %d steps, not 64", got)
	}
}

package ledger

import "testing"

func TestACorrectionMovesOnlyTheTimersThatWereWrong(t *testing.T) {
	var clock Clock
	for _, plan := range []Plan{
		{Epoch: 1, Term: 2, Retiming: &Retiming{Fresh: true}},
		{Epoch: 5, Term: 3, Retiming: &Retiming{Fresh: true, Unset: true}},
		{Epoch: 7, Term: 3, Retiming: &Retiming{By: 100}},
		{Epoch: 9, Term: 4, Retiming: &Retiming{By: -30}},
	} {
		clock = clock.after(&plan)
	}
	if clock.Term != 3 || clock.Unset || clock.Skew != 70 {
		t.Errorf("the clock is %+v", clock)
	}
	// Before epoch 5 the step forward is time that passed while the Body was down.
	for epoch, want := range map[uint64]int64{4: -30, 5: 70, 6: 70, 7: -30, 9: 0} {
		if got := clock.Shift(epoch); got != want {
			t.Errorf("a timer of epoch %d moves by %d, not %d", epoch, got, want)
		}
	}
}

package edge

import (
	"testing"
	"time"
)

func TestALostHostLeavesInDoubtOnlyWhatItBegan(t *testing.T) {
	w, l := newLamp(t, false)
	l.oneByOne = true
	l.during = func(seq uint64) error {
		if seq == 300 {
			w.run(10 * commitTime) // any claim that is on its way is saved
			w.edges.Stop()
			w.moveAway()
		}
		return nil
	}
	w.place()
	w.hand(1000)
	w.run(time.Hour)
	if len(w.doubts) != 1 || w.doubts[0].Seq != 300 {
		t.Fatalf("the host was lost during action 300, and the doubts are %+v", w.doubts)
	}
}

func TestAnActionCostsOnlyOneSave(t *testing.T) {
	w, l := newLamp(t, false)
	l.oneByOne = true
	w.place()
	w.hand(1000)
	w.run(1001 * commitTime)
	equal(t, "actions", l.acted, upTo(1000))
}

func TestAParallelEffectClaimsOnlyWhatItBeginsAtOnce(t *testing.T) {
	var w *world
	w, s := newServer(t, 801, func(seq uint64) error {
		if w.claimed >= seq+8 {
			t.Errorf("claimed %d while acting on %d", w.claimed, seq)
		}
		return nil
	})
	if w.run(102 * commitTime); len(s.acted) != 801 {
		t.Errorf("only %d actions were made", len(s.acted))
	}
}

func TestValuesThatExpireDoNotKeepFreshOnesFromTheirTurn(t *testing.T) {
	const seconds, commit = 30, 200 * time.Millisecond
	w, l := newLamp(t, false)
	l.oneByOne = true
	w.far, l.expiry = commit/2, time.Second
	w.place()
	for range 100 * seconds {
		w.hand(1)
		w.run(time.Second / 100)
	}
	if most := int(seconds * time.Second / commit); len(l.acted) < most/2 || w.cursor < 100*(seconds-2) {
		t.Errorf("%d actions in %d saves, and %d values are dealt with", len(l.acted), most, w.cursor)
	}
}

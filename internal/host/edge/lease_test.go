package edge

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
)

func TestEffectKeepsUpAtAnyDistance(t *testing.T) {
	const rate, seconds = 500, 30
	for _, commit := range []time.Duration{0, 200 * time.Millisecond, 600 * time.Millisecond, 1200 * time.Millisecond} {
		w, l := newLamp(t, false)
		w.far = commit / 2
		w.place()
		for range 10 * seconds {
			w.hand(rate / 10)
			w.run(time.Second / 10)
		}
		if behind := time.Duration(rate*seconds-len(l.acted)) * time.Second / rate; behind > 2*(commit+commitTime) {
			t.Errorf("with commits of %v, the effect is %v behind", commit, behind)
		}
	}
}

func TestLeaseFollowsTheLinkBothWays(t *testing.T) {
	w, l := newLamp(t, false)
	w.place()
	for _, commit := range []time.Duration{0, 900 * time.Millisecond, 0} {
		w.far = commit / 2
		for range 400 {
			w.hand(1)
			w.run(50 * time.Millisecond)
		}
		if w.lease < 2*commit || w.lease > 2*commit+250*time.Millisecond {
			t.Errorf("with commits of %v, the lease is %v", commit, w.lease)
		}
	}
	equal(t, "actions", l.acted, upTo(1200))
}

func TestSuccessorWaitsForTheRecordedLease(t *testing.T) {
	for _, recorded := range []time.Duration{210 * time.Millisecond, 3 * time.Second} {
		w, l := newLamp(t, false)
		w.hand(1)
		w.plan(view.Tenure{ID: 1, Host: here, Wait: true, Lease: recorded})
		w.run(recorded - 1)
		equal(t, "actions during the lease", l.acted, nil)
		w.run(2 * commitTime)
		equal(t, "actions", l.acted, upTo(1))
	}
}

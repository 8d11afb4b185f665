package edge

import (
	"errors"
	"regexp"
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

func TestAValueThatExpiresAfterAnUnsureAttemptIsNotReportedAsMerelyLate(t *testing.T) {
	if known.Bug(t, "nothing tells of the attempt") {
		return
	}
	w, l := newLamp(t, true)
	l.expiry = 100 * time.Millisecond
	l.during = func(uint64) error {
		if err := l.lease(); err != nil {
			t.Errorf("the attempt could not begin: %v", err)
		}
		w.now += l.expiry // which the lease outlasts
		return errors.New("no answer came")
	}
	w.place()
	w.hand(1)
	w.run(time.Minute)
	if len(l.tokens) != 1 || w.cursor != 1 {
		t.Fatalf("after %d attempts: %+v", len(l.tokens), w.acks)
	}
	merelyLate := regexp.MustCompile(`^expired: it waited \S+, and its expiry is 100ms$`)
	if ack := w.acks[0]; len(ack.Unsure) == 0 && merelyLate.MatchString(ack.Failures[0].Cause) {
		t.Fatalf("nothing tells of the attempt: %s", ack.Failures[0].Cause)
	}
}

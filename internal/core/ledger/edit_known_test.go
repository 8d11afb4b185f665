package ledger

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// The same plans follow from a short first outage and a long second one, for which the age is right.
func TestALongRunOnStaleCalendarsAgesNothing(t *testing.T) {
	if known.Bug(t, "has aged by 48h") {
		return
	}
	var l timeline
	l.start(0)
	l.start(0) // after two days, with the time of the shutdown
	noted := l.stamp()
	l.start(0)
	if l.step(48 * time.Hour); l.age(noted) != 0 {
		t.Errorf("what was saved after the long outage has aged by %v", l.age(noted))
	}
}

func TestAnOldNumberIsRefusedAfterAnotherReaderHasRead(t *testing.T) {
	if known.Bug(t, "are acknowledged unseen") {
		return
	}
	r := newRig(t)
	r.withOutputs("out")
	if err := r.Refound(Found{Founder: Member{Name: "b", Offers: []string{Storage}}}, 2); err != nil {
		t.Fatal(err)
	}
	r.fill("out", 25)
	r.must(Command{OpenReader: &OpenReader{Output: "out", Reader: 2}})
	r.must(Command{Ack: &Ack{Component: "out", Reader: 2, Seq: 1}})
	if unread, rejection := r.resume("out", 20); rejection == nil && unread != 24 {
		t.Errorf("by a number of the old Body, %d values are acknowledged unseen", 24-unread)
	}
}

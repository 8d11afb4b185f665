package ledger

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// Where no time service is known, the same plans follow from a short first outage and a long second one, for which the age is right.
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

// journal/bugs/example-watch-skips.md
func TestAWatchersNumberFromBeforeARecoveryStaysInDoubt(t *testing.T) {
	if known.Bug(t, "is not doubted") {
		return
	}
	r := newRig(t)
	r.withOutputs("out")
	r.fill("out", 2)
	if err := r.Refound(Found{Founder: Member{Name: "b", Offers: []string{Storage}}}, 2); err != nil {
		t.Fatal(err)
	}
	r.restart()
	r.fill("out", 5)
	if _, rejection := r.resume("out", 2); rejection != nil {
		t.Fatal(rejection)
	}
	if doubted := r.Flows[r.Graph.Outbox("out")].Doubted(); doubted.Last < 3 {
		t.Error("number 3, which the old Body may have given, is not doubted")
	}
}

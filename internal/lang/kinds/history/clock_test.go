package history_test

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/history"
)

// setBack returns a history that has dropped values both before and since its clock went back by three days.
func setBack(t *testing.T) *home {
	h := newHome(t, "2036-01-05T12:00:00Z")
	h.deploy("UTC", "int", `keep = "10s"`)
	h.send(component.Int(300))
	h.wait(30 * time.Second)
	h.stepClock(-3 * day)
	h.send(component.Int(0))
	h.wait(30 * time.Second)
	return h
}

// See journal/bugs/slow-calendars-erase-kept-since.md.
func TestWhatWasDroppedIsStillKnownOnceASlowClockIsPutRight(t *testing.T) {
	h := setBack(t)
	h.stepClock(3 * day)
	for range 2 {
		if got := h.query(history.Query{Step: "5m", Since: "10m"}); got.KeptSince.IsZero() || len(got.Points) > 0 {
			t.Errorf("a step that has lost a value gives %+v", got)
		}
		h.send(component.Int(1))
	}
}

func TestAClockThatWasAheadHidesNothingWhenItsTimeComes(t *testing.T) {
	h := setBack(t)
	for _, wait := range []time.Duration{3*day - time.Hour, time.Hour} {
		h.wait(wait)
		h.send(component.Int(1))
	}
	if got := h.query(history.Query{Step: "5m", Since: "10m"}); !got.KeptSince.IsZero() || len(got.Points) != 1 {
		t.Errorf("a whole step gives %+v", got)
	}
}

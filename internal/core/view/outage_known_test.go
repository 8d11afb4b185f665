package view

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// The boards have the true date for a short run, which nothing confirms, and restore the time of its end after the next outage.
// See journal/bugs/two-cold-starts-age-timers.md.
func TestAnOutageAgesWhatAShortRunBegan(t *testing.T) {
	if known.Bug(t, "its age is 0s") {
		return
	}
	var l timeline
	l.start(0)
	l.start(time.Minute)
	begun := l.stamp()
	l.startSoon(0)
	if l.step(48 * time.Hour); l.age(begun) != 48*time.Hour {
		t.Errorf("after two days without power, its age is %v", l.age(begun))
	}
}

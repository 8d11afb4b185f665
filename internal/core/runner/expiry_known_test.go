package runner

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

func TestAnActionBehindTwoTimersAgesThroughAnOutage(t *testing.T) {
	if known.Bug(t, "it ages from 1h") {
		return
	}
	w := startWorld(t, `input "in" { type = int }; delay "first" {; from = in; for = "3s";};
		debounce "second" {; from = first; for = "1s";}; exec "act" {; command = ["true"]; from = second;}`)
	w.sendAt(0, 1)
	w.rest()
	w.now += int64(time.Hour)
	w.replan(1)
	w.live(w.now + int64(time.Minute))
	for _, origin := range w.saved.Read(w.saved.Graph.Outbox("act"), 1, 1, nil)[0].Runs() {
		if born := time.Duration(origin.Born() - trialStart); born != 4*time.Second {
			t.Errorf("it ages from %v", born)
		}
	}
}

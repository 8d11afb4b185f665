package sim

import (
	"testing"
	"time"
)

func TestASmallStepOfTheCalendarsIsSaved(t *testing.T) {
	t.Parallel()
	const step = 1500 * ms
	nudge := story{"nudge", 3, 3, func(w *world) {
		leader, before := w.leader(), w.newest
		for _, m := range w.machines {
			if m != leader { // so that it must be told
				m.clock.origin, m.clock.wrong = m.clock.origin.Add(step), true
			}
		}
		w.wait(10 * time.Second)
		if lag, plans := time.Duration(w.newest.Clock.Lag), w.newest.Plan.Epoch-before.Plan.Epoch; (lag-step).Abs() > 100*ms || plans != 1 {
			w.fail("%d plans have saved a lag of %v", plans, lag)
		}
	}}
	if result := runStory(Config{Seed: 1}, func(*world) story { return nudge }); result.Failure != "" {
		t.Error(result.Failure)
	}
}

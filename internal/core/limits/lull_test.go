package limits

import (
	"testing"
	"time"
)

func TestALullThatDoesNotHelpHoldsItsInputsForAQuarterOfTheTime(t *testing.T) {
	var lull Lull
	var held time.Duration
	const step, all = 10 * time.Millisecond, time.Minute
	for now := step; now <= all; now += step {
		if lull.Ask(map[int]bool{0: true}, now); now < lull.Until(0) {
			held += step
		}
	}
	if held != all/4 || lull.Until(1) != 0 {
		t.Errorf("it was held for %v of %v, and another input until %v", held, all, lull.Until(1))
	}
	if lull.Ask(map[int]bool{0: true}, time.Hour); lull.Until(0) > time.Hour {
		t.Error("a deploy's first try begins one")
	}
	if lull.Ask(nil, time.Hour); lull.Until(0) != 0 {
		t.Error("it outlasts the wait of its deploy")
	}
}

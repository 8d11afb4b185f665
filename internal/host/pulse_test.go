package host

import (
	"testing"
	"time"
)

func TestSocketsCountAsUnwatchedUntilACheckComesOnTime(t *testing.T) {
	const s = time.Second
	var p pulse
	for _, step := range []struct{ at, before, after time.Duration }{
		{100 * s, 0, 0},
		{100*s + s/2, 0, 0},
		{107 * s, 6*s + s/2, 6*s + s/2},
		{110 * s, 9*s + s/2, 9*s + s/2}, // A second gap follows at once.
		{110*s + s/2, 10 * s, 0},
	} {
		before := p.unwatched(step.at)
		p.beat(step.at)
		if after := p.unwatched(step.at); before != step.before || after != step.after {
			t.Errorf("around the check at %v: %v and %v, want %v and %v", step.at, before, after, step.before, step.after)
		}
	}
}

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

// MQTT connections and HTTP requests are both dated by this.
func TestGapsAddUpOnlyIfTheHostHasNotRunBetweenThem(t *testing.T) {
	const gap = 2 * time.Second
	for name, c := range map[string]struct{ echo, want time.Duration }{
		"it ran":                          {starvation, gap - starvation},
		"it stopped again at once":        {gap, 2 * gap},
		"the echo is of the earlier beat": {0, 2 * gap},
	} {
		var p pulse
		p.beat(time.Hour)
		p.beat(time.Hour + gap)
		p.echo(time.Hour + gap + c.echo)
		before := p.unwatched(time.Hour + 2*gap)
		p.beat(time.Hour + 2*gap)
		if after := p.unwatched(time.Hour + 2*gap); before != c.want || after != c.want {
			t.Errorf("%s: %v and %v, want %v", name, before, after, c.want)
		}
	}
}

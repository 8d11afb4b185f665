package api

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

func TestAPassAgesByTheClockThatCountsSleep(t *testing.T) {
	var open passes
	for _, left := range []time.Duration{-time.Second, time.Minute, time.Minute} {
		if _, err := open.add(pass{expires: nonblock.Uptime() + left}); err != nil {
			t.Fatal(err)
		}
	}
	if len(open.open) != 2 {
		t.Errorf("%d passes are open, and two have time left", len(open.open))
	}
	// It has no issuer, which only a pass with time left is asked for.
	secret, err := open.add(pass{expires: nonblock.Uptime() - time.Second})
	if _, good := open.find(t.Context(), secret, false); good || err != nil {
		t.Errorf("a link that has expired is good: %v, %v", good, err)
	}
}

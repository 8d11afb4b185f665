package runner

import (
	"testing"
	"time"
)

// The simulator's test of order found these. See journal/one-test.md.

func TestATimerInFrontOfAGateWaitsForAnInputWithoutAHost(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "motion" { type = int }; debounce "still" {; from = motion; for = "10s";};
		variable "home" { start = true }; gate "g" {; from = still; by = home;}; output "out" { from = g }`)
	o.tellLater("motion", "1")
	o.live(o.now + int64(time.Second))
	o.without("motion")
	o.tellLater("motion", "2")
	o.live(o.now + int64(time.Minute))
	o.without()
	o.live(o.now + int64(time.Minute))
	o.shows("out", "2")
}

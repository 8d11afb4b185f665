package runner

import (
	"testing"
	"time"
)

// See journal/bugs/late-value-spins-its-runner.md.
func TestALateValueMeetsABacklogThoughSomethingEarlierIsOnItsWay(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "in" { type = int }; delay "late" {; from = in; for = "2s";}; output "seen" { from = late };
		delay "far" {; from = in; for = "3s";}; delay "backlog" {; from = in; for = "4s";};
		debounce "it" {; from = [in, late, far, backlog]; for = "10s";}; output "out" { from = it }`)
	o.tellLater("in", "1")
	o.without("late", "far", "backlog", "it")
	o.now += int64(time.Minute)
	o.move(2, []string{"far"})
	sites := o.sites
	o.sites, o.frozen = sites[:1], true
	o.live(o.now + int64(time.Second))
	o.sites, o.frozen = sites, false
	o.without()
	o.live(o.now + int64(time.Minute))
	o.shows("out", "1")
}

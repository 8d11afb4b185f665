package runner

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// See journal/bugs/overdue-timer-is-not-awaited.md.
func TestATimerThatTheDateLeavesOverdueIsAwaitedOnAnotherHost(t *testing.T) {
	t.Parallel()
	play := func(host byte) string {
		o := newOwner(t, `input "in" { type = int }; map "far" {; from = in; to = value;}; delay "later" {; from = far; for = "1m";};
			map "twice" {; from = later; to = value * 2;}; delay "it" {; from = far; for = "2m";}; output "out" { from = [it, twice] }`)
		o.retime(view.Retiming{Fresh: true, Gap: 1})
		o.without("far")
		o.tellLater("in", "1")
		o.retime(view.Retiming{Fresh: true, Gap: int64(2 * time.Second), Margin: int64(time.Second), Last: o.now})
		o.without()
		o.live(o.now + int64(5*time.Second))
		o.retime(view.Retiming{By: int64(3 * time.Hour), Joins: true})
		o.move(host, []string{"later"})
		sites := o.sites
		o.sites, o.frozen = sites[:1], true
		o.live(o.now + int64(time.Second))
		o.sites, o.frozen = sites, false
		o.without()
		o.live(o.now + int64(time.Hour))
		return o.printed("out")
	}
	for host, where := range []string{"without a host", "on the same host", "on another"} {
		if got := play(byte(host)); got != "2 1" {
			t.Errorf("with the shorter wait %s, out has %s", where, got)
		}
	}
}

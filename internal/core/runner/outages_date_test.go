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

// See journal/bugs/pushed-timer-is-too-young.md.
func TestTimersKeepTheirAgesBeforeAValueThatWentAhead(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "door" { type = int }; input "bell" { type = int }; delay "lead" {; from = door; for = "8s";};
		delay "it" {; from = [lead, bell]; for = "10s";}; map "less" {; from = it; to = -value;}; output "out" { from = [it, less] }`+actOnIt)
	o.lasting = true
	start := o.now
	for _, second := range []time.Duration{0, 2} {
		o.live(start + int64(second*time.Second))
		o.tellLater("bell", "1")
	}
	o.live(start + int64(7*time.Second))
	o.tellLater("door", "2")
	door, it := o.positions([]string{"door"})[0], o.positions([]string{"it"})[0]
	o.pause(door, it)
	o.tellLater("door", "3")
	o.live(start + int64(20*time.Second))
	o.pause(door)
	o.live(o.now + int64(time.Second))
	o.bornAt(start, 10, 12)
}

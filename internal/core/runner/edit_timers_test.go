package runner

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAWindowThatIsGivenASpanTimesWhatItHolds(t *testing.T) {
	window := func(attributes, more string) string {
		return fmt.Sprintf(`input "in" { type = int };window "it" {; from = in; count = 10; %s;};output "out" { from = it };%s`, attributes, more)
	}
	for name, c := range map[string]struct{ key, second, want string }{
		"plain":                {"", "", "[1,2,3]"},
		"keyed":                {"key = value % 2", "", "[2] [1,3]"},
		"through another edit": {"key = value % 2", `for = "1m"`, "[2] [1,3]"},
		"and loses it again":   {"key = value % 2", ";", ""},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOwner(t, window(c.key, ""))
			o.tell("in", "1", "2", "3")
			o.sleep("it")
			o.put(window(c.key+`;for = "1m"`, ""))
			if c.second != "" {
				o.put(window(c.key+";"+c.second, `input "other" { type = int }`))
			}
			o.sleep("")
			o.now += int64(30 * time.Second)
			o.runUntil(o.now)
			o.shows("out", "")
			o.now += int64(40 * time.Second)
			o.runUntil(o.now)
			o.shows("out", c.want)
		})
	}
}

func TestAScriptThatIsGivenADeadlineTimesItsState(t *testing.T) {
	script := func(attributes string) string {
		return `input "in" { type = int }; script "it" {; from = in; key = value; state = { n = int, until = optional(time) }; start = { n = 0, until = null };
			next = { n = value, until = value > 0 ? now + "1m" * value : null }; send = state.until == null && previous.n > 0 ? [previous.n] : [];` +
			attributes + `;}; output "out" { from = it }`
	}
	o := newOwner(t, script(""))
	o.tell("in", "3", "0", "1", "2")
	o.now += int64(90 * time.Second)
	o.put(script("deadline = state.until; timeout = { n = 0, until = null }"))
	o.shows("out", "1")
	o.now += int64(time.Hour)
	o.runUntil(o.now)
	o.shows("out", "1 2 3")
}

func TestEveryKeyGetsTheTimerThatAnEditAdds(t *testing.T) {
	const keys = 3000 // of 500 bytes each
	block := func(kind, attributes string) string {
		return fmt.Sprintf(`input "in" { type = int }; %s "it" {; from = in; key = "${value}%s"; %s;}; output "out" { from = it }`, kind, strings.Repeat("k", 500), attributes)
	}
	const script = `start = { until = null }; next = { until = now + "1m" }; send = state.until == null ? [1] : [];`
	for kind, attributes := range map[string][2]string{
		"window": {"count = 10", `count = 10; for = "1m"`},
		"script": {script, script + "deadline = state.until; timeout = { until = null }"},
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			o := newOwner(t, block(kind, attributes[0]))
			o.far = true
			var values []string
			for n := range keys {
				values = append(values, fmt.Sprint(n))
			}
			o.tell("in", values...)
			o.keepOff(block(kind, attributes[1]), []string{"it"})
			it, _ := o.saved.Graph.Index("it")
			for o.replan(1); o.saved.Accounts[it].Timers == 0; { // so that the next plan finds it half way
				o.advance(o.sites[0])
			}
			o.now += int64(time.Hour)
			if o.without(); len(o.outbox("out")) != keys {
				t.Errorf("%d of %d timers fired", len(o.outbox("out")), keys)
			}
			o.expectNoFailure()
		})
	}
}

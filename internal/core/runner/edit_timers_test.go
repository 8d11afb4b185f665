package runner

import (
	"fmt"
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

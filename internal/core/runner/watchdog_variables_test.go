package runner

import (
	"fmt"
	"testing"
	"time"
)

// See journal/bugs/edited-watchdog-never-starts.md.
func TestAWatchdogStartsWhenADeployTakesItsKeyAway(t *testing.T) {
	for name, wait := range map[string]string{"constant": `"10m"`, "variable": "patience"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const source = `variable "patience" {; type = duration; start = "10m";}; input "beat" { type = string };
				watchdog "dog" {; from = beat; for = %s; %s;}; output "out" { from = dog }`
			o := newOwner(t, fmt.Sprintf(source, wait, "key = value"))
			o.put(fmt.Sprintf(source, wait, ""))
			o.live(o.now + int64(time.Hour))
			o.shows("out", "true")
		})
	}
}

// See journal/bugs/variable-silences-watchdog.md.
func TestAWatchdogBehindAFilterReportsASourceThatDoesNotRun(t *testing.T) {
	for name, bound := range map[string]string{"constant": "0", "variable": "lowest"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := newOwner(t, `variable "lowest" { start = 0 }; input "beat" { type = int }; filter "sane" {; from = beat; when = value > `+bound+`;};
				watchdog "dog" {; from = sane; for = "10m";}; output "out" { from = dog }`)
			o.without("beat")
			o.tellLater("beat", "1")
			o.tellLater("lowest", "5") // which waits for the reading
			o.live(o.now + int64(time.Hour))
			o.shows("out", "true")
			o.without()
			o.live(o.now + int64(time.Minute))
			o.shows("out", "true false true") // the reading is an hour old
		})
	}
}

func TestAWatchdogStartsInThePlaceOfADebounce(t *testing.T) {
	const source = `variable "patience" {; type = duration; start = "10m";}; input "beat" { type = bool };
		%s "dog" {; from = beat; for = patience;}; output "out" { from = dog }`
	o := newOwner(t, fmt.Sprintf(source, "debounce"))
	o.put(fmt.Sprintf(source, "watchdog"))
	o.live(o.now + int64(9*time.Minute))
	o.shows("out", "")
	o.live(o.now + int64(2*time.Minute))
	o.shows("out", "true")
}

func TestAWatchdogDoesNotMissReadingsThatWaitForAVariable(t *testing.T) {
	o := newOwner(t, `variable "lowest" { start = 0 }; input "beat" { type = int }; filter "sane" {; from = beat; when = value > lowest;};
		watchdog "dog" {; from = sane; for = "10m";}; output "out" { from = dog }`)
	o.without("lowest")
	o.tellLater("lowest", "1")
	for range 6 {
		o.tellLater("beat", "2")
		o.live(o.now + int64(5*time.Minute))
	}
	o.without()
	o.shows("out", "")
}

package runner

import (
	"fmt"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/edited-watchdog-never-starts.md.
func TestAWatchdogStartsWhenADeployTakesItsKeyAway(t *testing.T) {
	for name, wait := range map[string]string{"constant": `"10m"`, "variable": "patience"} {
		t.Run(name, func(t *testing.T) {
			if t.Parallel(); name == "variable" && known.Bug(t, "out has , not true") {
				return
			}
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
			if t.Parallel(); name == "variable" && known.Bug(t, "out has , not true") {
				return
			}
			o := newOwner(t, `variable "lowest" { start = 0 }; input "beat" { type = int }; filter "sane" {; from = beat; when = value > `+bound+`;};
				watchdog "dog" {; from = sane; for = "10m";}; output "out" { from = dog }`)
			o.without("beat")
			o.tellLater("beat", "1")
			o.live(o.now + int64(time.Hour))
			o.shows("out", "true")
		})
	}
}

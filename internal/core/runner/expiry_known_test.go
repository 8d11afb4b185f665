package runner

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/expiry-forgets-outage-behind-a-map.md.
func TestAValueAgesThroughAnOutageBehindAnyWait(t *testing.T) {
	t.Parallel()
	for name, it := range map[string]string{
		"held":     `held "it" {; from = far; when = value > 0; for = "9s";}`,
		"sequence": `sequence "it" {; from = far; steps = [{ wait = "9s", emit = value }];}`,
		"window":   `window "it" {; from = far; for = "9s";}`,
		"moved":    `debounce "it" {; from = far; for = linger;}`,
	} {
		t.Run(name, func(t *testing.T) {
			if t.Parallel(); known.Bug(t, "the actions are [0] hours old") {
				return
			}
			const rest = `; variable "linger" {; type = duration; start = "1h";}; exec "act" {; command = ["true"]; from = it;}`
			shorten := func(o *owner) {
				o.tellLater("linger", `"9s"`)
				o.live(o.now + 10e9)
			}
			if got := ageThroughHiddenOutage(t, it+rest, shorten); !slices.Equal(got, []int{3}) {
				t.Errorf("the actions are %v hours old", got)
			}
		})
	}
}

package runner

import (
	"fmt"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// withAndWithout plays a story as it is, and then, marked to fail, while a component cannot run.
// See journal/bugs/presents-go-astray-in-an-absence.md.
func withAndWithout(t *testing.T, absent, failure string, play func(t *testing.T, away string)) {
	t.Parallel()
	t.Run("present", func(t *testing.T) { play(t, "") })
	t.Run("absent", func(t *testing.T) {
		if !known.Bug(t, failure) {
			play(t, absent)
		}
	})
}

const besideSettings = `input "in" { type = int }; variable "other" { start = 99 }; variable "factor" { start = 1 }; output "out" { from = it };`

func TestAnOwedPresentValueOutlastsItsReadersFirstVariable(t *testing.T) {
	withAndWithout(t, "it", "out has , not 99", func(t *testing.T, away string) {
		o := newOwner(t, besideSettings+`map "it" {; from = in; to = value * 1;}`)
		o.sleep(away)
		o.put(besideSettings + `map "it" {; from = [in, other]; to = value * 1;}`)
		last := besideSettings + `map "it" {; from = [in, other]; to = value * factor;}`
		o.asks(last, "")
		o.put(last)
		o.sleep("")
		o.shows("out", "99")
	})
}

func TestAPresentValueFollowsABacklogToAFirstVariable(t *testing.T) {
	withAndWithout(t, "it", "out has 1, not 1 99", func(t *testing.T, away string) {
		o := newOwner(t, besideSettings+`map "it" {; from = in; to = value * 1;}`)
		o.sleep(away)
		o.tell("in", "1")
		last := besideSettings + `map "it" {; from = [in, other]; to = value * factor;}`
		o.asks(last, "")
		o.put(last)
		o.sleep("")
		o.shows("out", "1 99")
	})
}

func TestAPresentValueFollowsStuckValuesThroughAGate(t *testing.T) {
	withAndWithout(t, "far", "out has 99 1, not 1 99", func(t *testing.T, away string) {
		const source = besideSettings + `variable "armed" { start = true }; map "far" {; from = in; to = value;}; gate "it" {; from = %s; by = armed;}`
		o := newOwner(t, fmt.Sprintf(source, "far"))
		o.sleep(away)
		o.tell("in", "1")
		o.asks(fmt.Sprintf(source, "[far, other]"), "")
		o.put(fmt.Sprintf(source, "[far, other]"))
		o.sleep("")
		o.shows("out", "1 99")
	})
}

func TestThePresentValuesOfTwoDeploysKeepTheirDistance(t *testing.T) {
	withAndWithout(t, "it", "out has 1, not 99 1", func(t *testing.T, away string) {
		const source = besideSettings + `debounce "it" {; from = %s; for = "1s";}`
		o := newOwner(t, fmt.Sprintf(source, "in"))
		o.sleep(away)
		for _, from := range []string{"[in, other]", "[in, other, factor]"} {
			o.asks(fmt.Sprintf(source, from), "")
			o.put(fmt.Sprintf(source, from))
			o.letPass(3 * time.Second)
		}
		o.sleep("")
		o.letPass(time.Minute)
		o.shows("out", "99 1")
	})
}

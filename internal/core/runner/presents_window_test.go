package runner

import (
	"fmt"
	"testing"
)

func TestAPresentValueFollowsStuckValuesIntoAnEditedWindow(t *testing.T) {
	withAndWithout(t, "far", "out has [99] [1], not [1] [99]", func(t *testing.T, away string) {
		const source = besideSettings + `map "far" {; from = in; to = value;}; window "it" {; from = %s; count = 1; for = %q;}`
		o := newOwner(t, fmt.Sprintf(source, "far", "1h"))
		o.sleep(away)
		o.tell("in", "1")
		o.asks(fmt.Sprintf(source, "[far, other]", "2h"), "")
		o.put(fmt.Sprintf(source, "[far, other]", "2h"))
		o.sleep("")
		o.shows("out", "[1] [99]")
	})
}

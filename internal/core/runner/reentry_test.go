package runner

import (
	"strings"
	"testing"
)

// See journal/bugs/other-sources-wait-at-a-meeting.md.
func TestAValueThatWasPassedInItsInputKeepsItsPathsInOrderThroughADeploy(t *testing.T) {
	t.Parallel()
	for _, edited := range []string{
		strings.Replace(roundAJoin, "to = -value;", `to = -value; if_stuck = "wait";`, 1),
		roundAJoin + `; debounce "it" {; from = door; for = "1s";}`,
	} {
		o := ringPastAStuckDoor(t, roundAJoin)
		o.keepOff(edited, []string{"door"})
		if o.without(); o.printed("panel") != "2 -2 -1 -1 10 -3 -3 30 -4 -4 40" {
			t.Errorf("panel has %s in %s", o.printed("panel"), edited[len(edited)-50:])
		}
	}
}

func TestADeployAsksBeforeItComparesAValueThatWasPassedInItsInput(t *testing.T) {
	t.Parallel()
	gated := roundAJoin + `; gate "it" {; from = bell; by = door; when = true;}`
	ringPastAStuckDoor(t, roundAJoin).waitsFor(gated, "door")
	o := newOwner(t, roundAJoin)
	o.without("door")
	o.tellLater("door", "1")
	o.asks(gated, "")
}

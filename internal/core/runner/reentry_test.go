package runner

import (
	"strings"
	"testing"
)

// See journal/bugs/other-sources-wait-at-a-meeting.md.
func TestADeployAsksBeforeItKeepsAPassedValueFromItsLaterTurn(t *testing.T) {
	t.Parallel()
	for _, edited := range []string{
		strings.Replace(roundAJoin, "to = -value;", `to = -value; if_stuck = "wait";`, 1),
		roundAJoin + `; gate "it" {; from = bell; by = door; when = true;}`,
	} {
		o := ringPastAStuckDoor(t, roundAJoin)
		o.waitsFor(edited, "door")
		o.shows("panel", "2 -2 -1 -1 10 -3 -3 30 -4 -4 40")

		o = newOwner(t, roundAJoin)
		o.without("door")
		o.tellLater("door", "1")
		o.asks(edited, "")
	}
}

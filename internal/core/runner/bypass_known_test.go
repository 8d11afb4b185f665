package runner

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/join-and-bypass-swap.md.
func TestAPathThroughAJoinStaysAheadOfALongerOneAroundIt(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the longer path came first") {
		return
	}
	o := newOwner(t, twoDoors+`map "same" {; from = far; to = value;}; map "warning" {; from = same; to = 8;}; output "panel" { from = [doors, warning] }`)
	o.without("far")
	o.tellLater("front", "1")
	o.tellLater("back", "2")
	o.without()
	if got := o.printed("panel"); strings.Index(got, "8") < strings.Index(got, "1") {
		t.Errorf("the longer path came first: %s", got)
	}
}

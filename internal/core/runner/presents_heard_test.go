package runner

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/other-reader-voids-present.md.
func TestAReaderOfAJoinGetsAPresentValueThatAnotherHasHeard(t *testing.T) {
	if known.Bug(t, "chime has , not 7") {
		return
	}
	const source = plainDoors + doorChime + `output "panel" { from = [doors, window] }`
	o := newOwner(t, source)
	o.put(withWindow(source))
	o.shows("chime", "7")
	o.shows("panel", "7")
}

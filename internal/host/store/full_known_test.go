package store

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/full-store-never-opens.md.
func TestAStoreThatNeedsEveryByteTakesTheRecordThatWouldFreeSome(t *testing.T) {
	if known.Bug(t, "no space left") {
		return
	}
	startOnAFullDisk(t, 4) // Whatever a start frees, something else takes.
}

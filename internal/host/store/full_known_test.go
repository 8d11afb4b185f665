package store

import (
	"errors"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/full-store-never-opens.md.
func TestAStoreThatNeedsEveryByteTakesTheRecordThatWouldFreeSome(t *testing.T) {
	if known.Bug(t, "no space left") {
		return
	}
	files, opts := smallDisk(t)
	s := mustOpen(t, files.dir, opts)
	fill(t, s, 1, 0, 20)
	check(t, errors.Join(s.state.Flush(), s.Close()))
	for n := range uint64(4) {
		files.leave(0) // Whatever a start frees, something else takes.
		s = mustOpen(t, files.dir, opts)
		check(t, errors.Join(appendNow(s.Share(1).Log, batchOf(n+1, 1, 10)), s.Close()))
	}
}

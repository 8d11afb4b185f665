package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/full-store-never-opens.md.
func TestAStoreThatNeedsEveryByteTakesTheRecordThatWouldFreeSome(t *testing.T) {
	if known.Bug(t, "no space left") {
		return
	}
	startOnAFullDisk(t, 4) // Whatever a start frees, something else takes.
}

// A copy's sorted rows go straight into tables, which a start cannot empty.
func TestAStoreWhoseReserveIsSpentOpensBesideHalfACopy(t *testing.T) {
	if known.Bug(t, "no space left") {
		return
	}
	files, opts := smallDisk(t)
	s := mustOpen(t, files.dir, opts)
	fill(t, s, 3, 0, 20)
	fill(t, s, 2, 1, 0)
	for first := 0; first < 150; first += 15 {
		var rows []disk.Change
		for n := first; n < first+15; n++ {
			rows = append(rows, disk.Change{Key: bulkKey(1, n), Value: bulk(n)})
		}
		check(t, s.Share(2).State.Write(rows))
	}
	check(t, s.state.Flush())
	fill(t, s, 4, 0, 6)
	check(t, s.Close())
	for _, spent := range append(obsoleteJournals(t, files.dir), filepath.Join(files.dir, reserveName)) {
		check(t, os.Remove(spent))
	}
	files.leave(0)
	checkFilled(t, mustOpen(t, files.dir, opts), 4, 6)
}

package store

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/full-store-never-opens.md.

// copyInto writes values to a share's spare area in runs, as a copy does. So they go straight into tables.
func copyInto(t *testing.T, s *Store, id uint64, count, run int) {
	var rows []disk.Change
	for n := range count {
		rows = append(rows, disk.Change{Key: bulkKey(1, n), Value: bulk(n)})
	}
	for changes := range slices.Chunk(rows, run) {
		check(t, s.Share(id).State.Write(changes))
	}
}

func countCopied(t *testing.T, s *Store, id uint64) (count int) {
	check(t, s.Share(id).State.Scan([]byte{1}, []byte{2}, func(_, _ []byte) bool { count++; return true }))
	return count
}

func atVersion(at version.Number) func() version.Number { return func() version.Number { return at } }

func TestAStoreWhoseReserveIsSpentOpensBesideHalfACopy(t *testing.T) {
	openBesideHalfACopy(t, version.Newest)
}

func TestAStoreAtVersion5OpensBesideHalfACopyToo(t *testing.T) { openBesideHalfACopy(t, 5) }

func openBesideHalfACopy(t *testing.T, at version.Number) {
	files, opts := smallDisk(t)
	opts.Version = atVersion(at)
	s := mustOpen(t, files.dir, opts)
	fill(t, s, 3, 0, 20)
	fill(t, s, 2, 0, 4)
	copyInto(t, s, 2, 150, 15)
	check(t, s.state.Flush())
	fill(t, s, 4, 0, 6)
	check(t, s.Close())
	for _, spent := range append(obsoleteJournals(t, files.dir), filepath.Join(files.dir, reserveName)) {
		check(t, os.Remove(spent))
	}
	files.leave(0)
	for range 2 {
		s = mustOpen(t, files.dir, opts)
		if left := countCopied(t, s, 2); left > 0 {
			t.Fatalf("%d values of the copy are left", left)
		}
		check(t, s.Share(2).Log.Prove())
		tendUntil(t, s, "the emptied tables have gone", func() bool { return !s.state.hollowed.Load() })
		for id, count := range map[uint64]int{2: 4, 3: 20, 4: 6} {
			checkFilled(t, s, id, count)
		}
		check(t, s.Close())
	}
}

const copied = 6

// besideHalfACopy leaves a closed store with a share's values and half a copy of it.
func besideHalfACopy(t *testing.T, opts Options) Options {
	opts.Scraps.Keys = func([]byte) (disk.Change, bool) { return disk.Change{Key: []byte{1}, End: []byte{2}}, true }
	s := mustOpen(t, testDir, opts)
	fill(t, s, 1, 0, 4)
	check(t, s.state.Flush())
	copyInto(t, s, 1, copied, 2)
	check(t, s.Close())
	return opts
}

func TestAPowerCutWhileTablesAreEmptiedLeavesACopyWholeOrGone(t *testing.T) {
	testkit.Long(t)
	withSmallFiles(t, func(t *testing.T, opts Options) {
		opts = besideHalfACopy(t, opts)
		var cuts []vfs.FS
		files, emptied, random := opts.FS, false, rand.New(rand.NewPCG(1, 1))
		opts.FS = spentFS{beforeEachWrite(files, func(op errorfs.Op) error {
			emptied = emptied || strings.HasSuffix(op.Path, hollowing)
			cuts = append(cuts, crashed(files, 0, nil), crashed(files, 50, random))
			return nil
		})}
		if check(t, mustOpen(t, testDir, opts).Close()); !emptied {
			t.Fatal("no table was emptied")
		}
		for i, cut := range cuts {
			opts.FS, opts.MarkerDir = cut, t.TempDir()
			s := mustOpen(t, testDir, opts)
			if left := countCopied(t, s, 1); s.Notice() != "" || left != 0 && left != copied {
				t.Fatalf("cut %d left %d values of the copy: %s", i, left, s.Notice())
			}
			checkFilled(t, s, 1, 4)
			check(t, s.Close())
		}
	})
}

// The copy that comes next may become the share's state while emptied tables are still listed.
func TestACopyThatFollowsEmptiedTablesIsKept(t *testing.T) {
	withSmallFiles(t, func(t *testing.T, opts Options) {
		opts = besideHalfACopy(t, opts)
		spent := opts
		spent.FS = spentFS{opts.FS}
		MakeRoom(testDir, spent)
		s := mustOpen(t, testDir, opts)
		copyInto(t, s, 1, copied, 2)
		check(t, s.Close())
		opts.Scraps.Keys = func([]byte) (disk.Change, bool) { return disk.Change{Key: []byte{0}, End: []byte{1}}, true }
		if left := countCopied(t, mustOpen(t, testDir, opts), 1); left != copied {
			t.Errorf("%d of its values are left", left)
		}
	})
}

func TestATableThatIsCutOrGoneBesideEmptiedOnesIsDamage(t *testing.T) {
	withSmallFiles(t, func(t *testing.T, opts Options) {
		opts = besideHalfACopy(t, opts)
		files := opts.FS
		opts.FS = spentFS{files}
		MakeRoom(testDir, opts)
		check(t, syncDir(files, files.PathJoin(testCurrent, stateName))) // Its leftovers stay away.
		for _, path := range filesUnder(files, testCurrent) {
			if !strings.HasSuffix(path, ".sst") {
				continue
			}
			for _, gone := range []bool{false, true} {
				opts.FS, opts.MarkerDir = crashed(files, 0, nil), t.TempDir()
				if check(t, writeFile(opts.FS, path, nil)); gone {
					check(t, opts.FS.Remove(path))
				}
				s, err := Open(testDir, opts)
				if check(t, err); !strings.Contains(s.Notice(), asidePrefix) {
					t.Errorf("%s went unnoticed", path)
				}
				check(t, s.Close())
			}
		}
	})
}

// Release 3b4e5495 would take such a table for damage, and start empty.
func TestNoTableIsEmptiedWhileAHostCanGoBack(t *testing.T) {
	withSmallFiles(t, func(t *testing.T, opts Options) {
		opts = besideHalfACopy(t, opts)
		opts.FS, opts.Version = spentFS{opts.FS}, atVersion(5)
		MakeRoom(testDir, opts)
		emptied, err := emptyTables(newWatchedFS(testDir, opts.withDefaults()), opts.FS.PathJoin(testCurrent, stateName))
		if check(t, err); len(emptied) > 0 {
			t.Errorf("it has emptied %v", emptied)
		}
	})
}

package store

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const testCurrent = testDir + "/" + currentName

func filesUnder(files vfs.FS, dir string) (paths []string) {
	names, _ := files.List(dir)
	slices.Sort(names)
	for _, name := range names {
		if info, err := files.Stat(dir + "/" + name); err == nil && info.IsDir() {
			paths = append(paths, filesUnder(files, dir+"/"+name)...)
		} else {
			paths = append(paths, dir+"/"+name)
		}
	}
	return paths
}

func readWhole(t failer, files vfs.FS, path string) []byte {
	file, err := files.Open(path)
	check(t, err)
	defer file.Close()
	contents, err := io.ReadAll(file)
	check(t, err)
	return contents
}

// filled returns the files of a store that ran steps, and then lost power or was closed.
func filled(t *testing.T, opts Options, steps []step, clean bool) (*vfs.MemFS, disk.Lineage) {
	opts.FS = vfs.NewCrashableMem()
	s := mustOpen(t, testDir, opts)
	runAll(t, s, steps)
	// The log goes on tidying itself, which would take the marker past the files.
	for seen := (stamp{}); seen != s.stamp(); s.appends.flush() {
		seen = s.stamp()
	}
	if clean {
		check(t, s.Close())
	}
	return crashed(opts.FS, 0, nil), s.Share(0).Lineage
}

// outcome opens injured files and names what the store made of them. Wrong contents fail the test.
func outcome(t *testing.T, opts Options, trusted disk.Lineage, allowed []step, injury string) string {
	before := filesUnder(opts.FS, testCurrent)
	s, err := Open(testDir, opts)
	if err != nil {
		t.Fatalf("%s: %v", injury, err)
	}
	defer s.Close()
	if strings.Contains(s.Notice(), asidePrefix) {
		if s.Share(0).Lineage == trusted || holdsOneOf(s, []step{{}}) != nil {
			t.Errorf("%s: the store was set aside, but is not new and empty", injury)
		}
		_, where, _ := strings.Cut(s.Notice(), "kept the old files in ")
		where, _, _ = strings.Cut(where, ",")
		for _, path := range before {
			// Pebble's markers are empty.
			if _, err := opts.FS.Stat(where + strings.TrimPrefix(path, testCurrent)); err != nil && !strings.Contains(path, "/marker.") {
				t.Errorf("%s: %s was not kept", injury, path)
			}
		}
		return "set aside"
	}
	switch err := holdsOneOf(s, allowed); {
	case errors.Is(err, disk.ErrDamaged):
		return "found on reading"
	case s.Share(0).Lineage != trusted:
		return "in doubt"
	case err != nil:
		t.Errorf("%s: %v", injury, err)
	}
	return "harmless"
}

// Each injury must be noticed, or change nothing. There is a witness in each case: the
// manifest after a clean stop and a reboot, and the marker after the process was killed.
func TestInjuriesNeverGoUnnoticed(t *testing.T) {
	testkit.Long(t)
	withBothSegments(t, func(t *testing.T, opts Options, padding int) {
		steps, random, outcomes := paddedScript(*crashSeed+5, 150, padding), rand.New(rand.NewPCG(*crashSeed, 4)), map[string]int{}
		for _, clean := range []bool{true, false} {
			opts.MarkerDir = t.TempDir()
			files, trusted := filled(t, opts, steps, clean)
			after := opts
			after.MarkerDir = t.TempDir()
			suffer := func(injure func() string) string {
				after.FS = crashed(files, 0, nil)
				check(t, os.RemoveAll(after.MarkerDir))
				if !clean {
					check(t, copyMarkers(opts.MarkerDir, after.MarkerDir))
				}
				return outcome(t, after, trusted, steps[150:], injure())
			}
			if got := suffer(func() string { return "no injury" }); got != "harmless" {
				t.Fatalf("healthy files were %s, so any injury would seem to be noticed", got)
			}
			for _, path := range filesUnder(files, testCurrent) {
				for attempt := range max(2, 13/stride) {
					outcomes[suffer(func() string { return injure(t, after.FS, path, attempt, random) })]++
				}
			}
		}
		if t.Log(outcomes); outcomes["set aside"] == 0 {
			t.Error("no injury was found by Open")
		}
	})
}

func injure(t *testing.T, files vfs.FS, path string, attempt int, random *rand.Rand) string {
	contents := readWhole(t, files, path)
	if attempt == 0 || len(contents) == 0 {
		check(t, files.Remove(path))
		return "removing " + path
	}
	at := random.IntN(len(contents))
	if attempt%3 == 0 {
		check(t, writeFile(files, path, contents[:at]))
		return fmt.Sprintf("cutting %s at %d", path, at)
	}
	contents[at] ^= 1 << random.IntN(8)
	check(t, writeFile(files, path, contents))
	return fmt.Sprintf("flipping a bit of %s at %d", path, at)
}

// Pebble reads its tables' statistics in the background, so it may meet damage at any moment of Open.
func TestAStartThatHasRemovedFilesSetsNothingAside(t *testing.T) {
	withSmallFiles(t, func(t *testing.T, opts Options) {
		s, files := mustOpen(t, testDir, opts), opts.FS
		check(t, s.Share(2).State.Write([]disk.Change{{Key: []byte("key"), Value: []byte("value")}}))
		check(t, s.state.Flush())
		levels, err := s.state.SSTables()
		check(t, errors.Join(err, s.Close()))
		// The checks read the table with the stamp, but not this one.
		shares := slices.IndexFunc(levels[0], func(t pebble.SSTableInfo) bool { return t.Smallest.UserKey[0] == statePrefix })
		table := s.path(currentName, stateName, fmt.Sprintf("%s.sst", levels[0][shares].FileNum))
		check(t, writeFile(files, table, make([]byte, treeSize(files, table))))

		var removing sync.WaitGroup
		removing.Add(1)
		firstRemoval := sync.OnceFunc(func() {
			removing.Done()
			time.Sleep(50 * time.Millisecond)
		})
		opts.FS = errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRemove {
				firstRemoval()
			} else if op.Kind == errorfs.OpFileReadAt && op.Path == table {
				removing.Wait()
			}
			return nil
		}))
		if got := outcome(t, opts, s.Share(0).Lineage, nil, "a blank table"); got != "found on reading" {
			t.Errorf("a blank table was %s", got)
		}
	})
}

// After a power cut there is no witness, and only the log itself can tell damage from a torn tail.
func TestDamageBeforeTheTailWithoutWitness(t *testing.T) {
	withBothSegments(t, func(t *testing.T, opts Options, padding int) {
		opts.segmentSize, opts.memTableSize = 0, 0
		s := mustOpen(t, testDir, opts)
		for index := range uint64(100) {
			check(t, appendNow(s.Share(0).Log, batchOf(index+1, 1, padding+1500)))
		}
		for _, index := range []uint64{1, 30, 70, 99} {
			after := Options{FS: crashed(opts.FS, 0, nil), MarkerDir: t.TempDir()}
			flipEntry(t, after.FS, batchOf(index, 1, padding+1500).Entries[0].Data)
			if got := outcome(t, after, s.Share(0).Lineage, nil, "a flipped entry"); got != "set aside" {
				t.Errorf("a flip in entry %d was %s", index, got)
			}
		}
	})
}

// flipEntry changes, in place, each stored copy of the start of data.
func flipEntry(t *testing.T, files vfs.FS, data []byte) {
	for _, path := range filesUnder(files, testCurrent+"/"+logName) {
		if at := strings.Index(string(readWhole(t, files, path)), string(data[:16])); at >= 0 {
			file, err := files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			check(t, err)
			_, err = file.WriteAt([]byte{^data[0]}, int64(at))
			check(t, errors.Join(err, file.Close()))
		}
	}
}

func TestDamageFoundWhileReading(t *testing.T) {
	withSmallFiles(t, func(t *testing.T, opts Options) {
		s, b := mustOpen(t, testDir, opts), batchOf(1, 20, 5000)
		check(t, appendNow(s.Share(0).Log, b))
		check(t, s.Close())
		s = mustOpen(t, testDir, opts)
		flipEntry(t, opts.FS, b.Entries[10].Data)
		if _, err := contents(s); !errors.Is(err, disk.ErrDamaged) || !errors.Is(<-s.Failed(), disk.ErrDamaged) {
			t.Fatalf("reading gave %v", err)
		}
		where, err := s.SetAside()
		if check(t, err); len(filesUnder(opts.FS, where)) < 3 {
			t.Fatalf("%s holds %v", where, filesUnder(opts.FS, where))
		}
		check(t, holdsOneOf(mustOpen(t, testDir, opts), []step{{}}))
	})
}

func TestHalvesThatDoNotBelongTogether(t *testing.T) {
	withSmallFiles(t, func(t *testing.T, opts Options) {
		s := mustOpen(t, testDir, opts)
		write := func() {
			for range 2 {
				check(t, s.Share(0).State.Write([]disk.Change{{Key: []byte("k"), Value: []byte("v")}}))
				check(t, appendNow(s.Share(0).Log, batchOf(1, 1, 1)))
			}
		}
		write()
		older := crashed(opts.FS, 0, nil)
		write()
		foreign, _ := filled(t, opts, script(7, 60), true)
		for name, source := range map[string]vfs.FS{"nothing": nil, "an older copy": older, "another store's": foreign} {
			for _, half := range []string{testCurrent + "/" + logName, testCurrent + "/" + stateName} {
				after := Options{FS: crashed(opts.FS, 0, nil), MarkerDir: t.TempDir()}
				if check(t, after.FS.RemoveAll(half)); source != nil {
					_, err := vfs.Clone(source, after.FS, half, half)
					check(t, err)
				}
				if got := outcome(t, after, s.Share(0).Lineage, nil, name); got != "set aside" {
					t.Errorf("%s replaced by %s was %s", half, name, got)
				}
			}
		}
	})
}

func TestCopiesAndRollbacksOnRealFiles(t *testing.T) {
	withSmallFiles(t, func(t *testing.T, opts Options) {
		root, opts := t.TempDir(), Options{MarkerDir: opts.MarkerDir}
		at := func(name string) string { return filepath.Join(root, name) }
		boot := func(name string) disk.Lineage {
			s := mustOpen(t, at(name), opts)
			check(t, errors.Join(appendNow(s.Share(0).Log, batchOf(1, 1, 1)), s.Close()))
			return s.Share(0).Lineage
		}
		original := boot("data")
		check(t, os.CopyFS(at("copy"), os.DirFS(at("data"))))
		check(t, os.CopyFS(at("backup"), os.DirFS(at("data"))))
		if again := boot("data"); again != original {
			t.Errorf("a restart changed %v to %v", original, again)
		}
		if copied := boot("copy"); copied.Copied == original.Copied || copied.Behind != original.Behind || boot("copy") != copied {
			t.Errorf("a copy of %v has %v, or does not keep it", original, copied)
		}
		check(t, os.Rename(at("data"), at("moved")))
		if moved := boot("moved"); moved != original {
			t.Errorf("renaming the folder changed %v to %v", original, moved)
		}
		check(t, os.Rename(at("backup"), at("data")))
		if restored := boot("data"); restored.Copied == original.Copied || restored.Behind == original.Behind || boot("data") != restored {
			t.Errorf("a restored backup of %v has %v, or does not keep it", original, restored)
		}

		check(t, os.RemoveAll(at("copy")))
		markers := filepath.Join(opts.MarkerDir, "*-*")
		before, _ := filepath.Glob(markers)
		sweepMarkers(opts.MarkerDir, 1)
		if after, _ := filepath.Glob(markers); len(before) != 3 || len(after) != 2 {
			t.Errorf("sweeping left %d of %d markers", len(after), len(before))
		}
		check(t, os.RemoveAll(root))
		sweepMarkers(opts.MarkerDir, 1)
		if left, _ := os.ReadDir(opts.MarkerDir); len(left) != 0 {
			t.Errorf("sweeping left %v of a store that is gone", left)
		}
	})
}

func TestRefusals(t *testing.T) {
	dir, opts := t.TempDir(), Options{MarkerDir: t.TempDir()}
	s := mustOpen(t, dir, opts)
	if _, err := Open(dir, opts); !errors.Is(err, ErrLocked) {
		t.Errorf("a second Open gave %v", err)
	}
	huge := slices.Repeat([]disk.Change{{Key: []byte("k"), Value: make([]byte, 1<<20)}}, 1024)
	if err := s.Share(1).State.Write(huge); err == nil || s.Err() != nil {
		t.Errorf("a huge write gave %v, and left the store with %v", err, s.Err())
	}
	check(t, s.Close())
	newer := s.manifest
	newer.Format++
	check(t, newer.write(vfs.Default, s.path(currentName)))
	if _, err := Open(dir, opts); !errors.Is(err, ErrFormat) {
		t.Errorf("a newer format gave %v", err)
	}
	check(t, s.manifest.write(vfs.Default, s.path(currentName)))

	check(t, os.Chmod(opts.MarkerDir, 0o777))
	if notice := mustOpen(t, dir, opts).Notice(); !strings.Contains(notice, "not a private folder") {
		t.Errorf("a public marker folder gave the notice %q", notice)
	}
}

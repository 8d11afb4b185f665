package store

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

var (
	crashSeed     = flag.Uint64("crash.seed", 1, "seed of the scripts that crash and fail at every write")
	crashThorough = flag.Bool("crash.thorough", false, "crash in every way at each write, and not in one by turns")
	// stride makes the exhaustive tests take every nth case. See race_test.go.
	stride = 1
)

// crashKinds returns how much unsynced data to keep, in percent, in the crashes at a write.
// A power cut keeps some or none, and a killed process all.
func crashKinds(point int) []int {
	switch {
	case *crashThorough:
		return []int{0, 50, 100}
	case point%stride != 0:
		return nil
	}
	return []int{[]int{0, 50, 100, 50, 50}[point%5]}
}

// beforeEachWrite calls hook, one call at a time, before every change to files.
func beforeEachWrite(files vfs.FS, hook func(errorfs.Op) error) vfs.FS {
	var mu sync.Mutex
	return errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsRead || op.Kind == errorfs.OpLock || op.Kind == errorfs.OpFileClose {
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		return hook(op)
	}))
}

func crashed(files vfs.FS, keptPercent int, random *rand.Rand) *vfs.MemFS {
	return files.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: random})
}

// copyMarkers lets a crashed copy of a store face the markers as they are now.
func copyMarkers(from, to string) error {
	entries, err := os.ReadDir(from)
	err = errors.Join(err, os.RemoveAll(to), os.Mkdir(to, 0o700))
	for _, entry := range entries {
		if entry.IsDir() { // Its notes matter only under another path.
			continue
		}
		contents, readErr := os.ReadFile(filepath.Join(from, entry.Name()))
		err = errors.Join(err, readErr, os.WriteFile(filepath.Join(to, entry.Name()), contents, 0o600))
	}
	return err
}

// reopen checks that a store opens without complaint as one of the steps left it, and then calls next.
func reopen(opts Options, lineage *disk.Lineage, steps []step, next func(*Store) error) error {
	s, err := Open(testDir, opts)
	if err != nil {
		return err
	}
	if s.Notice() != "" || lineage != nil && s.Share(0).Lineage != *lineage {
		err = fmt.Errorf("a healthy store is in doubt: %s", s.Notice())
	}
	return errors.Join(err, holdsOneOf(s, steps), next(s), s.Close())
}

// recovers checks reopening, and that what the store then shows survives a power cut,
// either at once or after a write over whatever the first crash tore.
func recovers(opts Options, lineage *disk.Lineage, steps []step, write bool) error {
	rebooted := opts
	rebooted.MarkerDir = opts.MarkerDir + "-rebooted"
	defer os.RemoveAll(rebooted.MarkerDir)
	var shown model
	err := reopen(opts, lineage, steps, func(s *Store) (err error) {
		if shown, err = contents(s); err == nil && write {
			shown[1].meta = []byte("after the crash")
			err = appendNow(s.Share(1).Log, disk.Batch{Meta: shown[1].meta})
		}
		rebooted.FS = crashed(opts.FS, 0, nil)
		return err
	})
	if err != nil {
		return err
	}
	return reopen(rebooted, lineage, []step{{after: shown}}, func(*Store) error { return nil })
}

// progress is how far a script has come.
type progress struct {
	finished, started atomic.Int64
	lineage           atomic.Pointer[disk.Lineage]
}

// play runs steps from creation on, with a clean restart half way, until the first error.
func (p *progress) play(opts Options, steps []step) error {
	for _, half := range []span{{0, uint64(len(steps) / 2)}, {uint64(len(steps) / 2), uint64(len(steps))}} {
		s, err := Open(testDir, opts)
		if err != nil {
			return err
		}
		p.lineage.Store(new(s.Share(0).Lineage))
		for i := half.first; i < half.end && err == nil; i++ {
			p.started.Store(int64(i))
			if err = steps[i].run(s); err == nil {
				p.finished.Store(int64(i))
			}
		}
		if err := errors.Join(err, s.Close(), s.Err()); err != nil {
			return err
		}
	}
	return nil
}

func TestCrashAtEveryWrite(t *testing.T) {
	testkit.Long(t)
	withBothSegments(t, func(t *testing.T, opts Options, padding int) {
		steps, random := paddedScript(*crashSeed, 120, padding), rand.New(rand.NewPCG(*crashSeed, 2))
		var p progress
		files, after := opts.FS, opts
		after.MarkerDir = t.TempDir()
		points, recycled, begunEmpty := 0, 0, 0
		opts.FS = beforeEachWrite(files, func(op errorfs.Op) error {
			points++
			if op.Kind == errorfs.OpRename && strings.HasSuffix(op.Path, ".seg") {
				recycled++
			}
			if op.Kind == errorfs.OpFileSync && strings.HasSuffix(op.Path, ".seg") && treeSize(files, op.Path) == 0 {
				begunEmpty++
			}
			for _, kept := range crashKinds(points) {
				finished, lineage := p.finished.Load(), p.lineage.Load()
				err := copyMarkers(opts.MarkerDir, after.MarkerDir)
				after.FS = crashed(files, kept, random)
				if err = errors.Join(err, recovers(after, lineage, steps[finished:p.started.Load()+1], kept < 100)); err != nil {
					t.Errorf("crash at write %d (%+v) after step %d, keeping %d%%: %v", points, op, finished, kept, err)
					return syscall.EIO
				}
			}
			return nil
		})
		check(t, p.play(opts, steps))
		t.Logf("%d crash points, %d recycled segments, %d begun empty", points, recycled, begunEmpty)
		if recycled == 0 || padding > 0 && begunEmpty == 0 {
			t.Error("the script missed a kind of segment")
		}
	})
}

func TestFailureAtEveryWrite(t *testing.T) {
	testkit.Long(t)
	withSmallFiles(t, func(t *testing.T, opts Options) {
		steps := script(*crashSeed+1, 60)
		for failAt, reached := 1, true; reached; failAt += stride {
			var p progress
			after, points := opts, 0
			after.FS = vfs.NewCrashableMem()
			cause := []syscall.Errno{syscall.ENOSPC, syscall.EIO}[failAt%2]
			opts.FS = beforeEachWrite(after.FS, func(errorfs.Op) error {
				if points++; points == failAt {
					return cause
				}
				return nil
			})
			err := p.play(opts, steps)
			if reached = points >= failAt; reached && !errors.Is(err, cause) || errors.Is(err, disk.ErrDamaged) {
				t.Fatalf("write %d failed with %v, and the store reported %v", failAt, cause, err)
			}
			if err := recovers(after, p.lineage.Load(), steps[p.finished.Load():p.started.Load()+1], false); err != nil {
				t.Fatalf("after write %d failed: %v", failAt, err)
			}
		}
	})
}

func TestCrashCannotWashDoubtAway(t *testing.T) {
	withSmallFiles(t, func(t *testing.T, opts Options) {
		random := rand.New(rand.NewPCG(1, 3))
		s := mustOpen(t, testDir, opts)
		trusted, old := s.Share(0).Lineage, crashed(opts.FS, 0, nil)
		check(t, appendNow(s.Share(0).Log, batchOf(1, 1, 1)))
		check(t, s.Close())

		after, points := opts, 0
		after.MarkerDir = t.TempDir()
		crash := func(op errorfs.Op) error {
			points++
			err := copyMarkers(opts.MarkerDir, after.MarkerDir)
			after.FS = crashed(old, points%3*50, random)
			s, openErr := Open(testDir, after)
			if err = errors.Join(err, openErr); err != nil {
				return err
			}
			if got := s.Share(0).Lineage; got.Behind == trusted.Behind || got.Copied != trusted.Copied {
				t.Errorf("crash at %+v: the lineage went from %v to %v", op, trusted, got)
			}
			return s.Close()
		}
		opts.FS = beforeEachWrite(old, crash)
		check(t, mustOpen(t, testDir, opts).Close())
		check(t, crash(errorfs.Op{}))
	})
}

func TestFullDiskRecovers(t *testing.T) {
	withSmallFiles(t, func(t *testing.T, opts Options) {
		steps := script(4, 30)
		s := mustOpen(t, testDir, opts)
		runAll(t, s, steps)
		opts.Faults.SetFull(true)
		first := appendNow(s.Share(9).Log, batchOf(1, 1, 1))
		room := s.Room()
		opts.Faults.SetFull(false)
		for _, err := range []error{first, room, <-s.Failed(), appendNow(s.Share(9).Log, batchOf(1, 1, 1)), s.Share(9).State.Write(nil)} {
			if !errors.Is(err, ErrNoRoom) {
				t.Errorf("got %v, want ErrNoRoom", err)
			}
		}
		check(t, s.Close())
		opts.Faults.SetFull(true)
		if _, err := Open(testDir, opts); !errors.Is(err, ErrNoRoom) {
			t.Errorf("opening on a full disk gave %v", err)
		}
		opts.Faults.SetFull(false)
		check(t, recovers(opts, new(s.Share(0).Lineage), steps[30:], true))
	})
}

func TestRoomAndReserve(t *testing.T) {
	files := vfs.NewMem()
	for _, c := range []struct {
		free          uint64
		room, reserve bool
	}{{10 << 30, true, true}, {500 << 20, true, true}, {40 << 20, false, true}, {1 << 20, false, false}} {
		files.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: c.free, TotalBytes: 20 << 30})
		s := mustOpen(t, testDir, Options{FS: files, MarkerDir: t.TempDir()})
		_, err := files.Stat(s.path(reserveName))
		if (s.Room() == nil) != c.room || (err == nil) != c.reserve {
			t.Errorf("with %d MiB free: room %v, reserve %v", c.free>>20, s.Room(), err)
		}
		check(t, s.Close())
	}
}

func TestCloseEndsAStall(t *testing.T) {
	withSmallFiles(t, func(t *testing.T, opts Options) {
		s := mustOpen(t, testDir, opts)
		opts.Faults.SetStalled(true)
		result := make(chan error, 1)
		s.Share(1).Log.Append(batchOf(1, 1, 1), func(err error) { result <- err })
		check(t, s.Close())
		if <-result == nil {
			t.Fatal("an append finished without its sync")
		}
	})
}

func TestHoldUnsynced(t *testing.T) {
	withSmallFiles(t, func(t *testing.T, opts Options) {
		opts.HoldUnsynced = true
		steps := script(5, 100)
		s := mustOpen(t, testDir, opts)
		runAll(t, s, steps)
		opts.Faults.SetStalled(true)
		s.Share(0).Log.Append(disk.Batch{Meta: []byte("never synced")}, func(error) {})
		check(t, s.Close())
		opts.Faults.SetStalled(false)
		check(t, recovers(opts, nil, steps[100:], true))
	})
}

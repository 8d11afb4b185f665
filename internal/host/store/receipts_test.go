package store

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

func proveStore(s *Store) error { return s.Share(0).Log.Prove() }

func rotNewest(t *testing.T, s *Store, pattern string) {
	paths, _ := filepath.Glob(s.path(currentName, stateName, pattern))
	file, err := os.OpenFile(slices.Max(paths), os.O_WRONLY, 0)
	check(t, err)
	_, err = file.WriteAt([]byte("ROT!"), 20)
	check(t, errors.Join(err, file.Close()))
}

func TestAProofFindsDamageInAnotherShare(t *testing.T) {
	s := mustOpen(t, t.TempDir(), Options{MarkerDir: t.TempDir()})
	check(t, s.Share(1).State.Write([]disk.Change{{Key: []byte("key"), Value: make([]byte, 10_000)}}))
	check(t, s.state.Flush())
	rotNewest(t, s, "*.blob")
	if err := proveStore(s); !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("it gave %v", err)
	}
}

func TestAProofFindsDamageInWhatPebbleReadsOnlyToOpen(t *testing.T) {
	t.Parallel()
	for pattern, writes := range map[string][]int{"MANIFEST-*": {0, 3}, "OPTIONS-*": {0}, "*.log": {3}} {
		for _, count := range writes {
			dir, opts := t.TempDir(), Options{MarkerDir: t.TempDir()}
			check(t, mustOpen(t, dir, opts).Close())
			check(t, mustOpen(t, dir, opts).Close())
			s := mustOpen(t, dir, opts)
			for range count {
				check(t, s.Share(0).State.Write([]disk.Change{{Key: []byte("key"), Value: []byte("value")}}))
			}
			check(t, proveStore(s))
			rotNewest(t, s, pattern)
			if err := proveStore(s); !errors.Is(err, disk.ErrDamaged) {
				t.Errorf("damage to %s after %d writes gave %v", pattern, count, err)
			}
		}
	}
}

func TestAProofPassesJournalsThatAreBeingWrittenAndReused(t *testing.T) {
	t.Parallel()
	s := mustOpen(t, t.TempDir(), Options{MarkerDir: t.TempDir(), HoldUnsynced: true, memTableSize: 64 << 10})
	var done atomic.Bool
	var prover sync.WaitGroup
	defer func() { done.Store(true); prover.Wait() }()
	prover.Go(func() {
		for !done.Load() {
			if err := proveStore(s); err != nil {
				t.Error(err)
				return
			}
		}
	})
	random := rand.New(rand.NewPCG(1, 1))
	for range 150 {
		check(t, s.Share(0).State.Write([]disk.Change{{Key: noise(random, 2), Value: noise(random, 1+random.IntN(40_000))}}))
	}
}

// Pebble has every block in its cache after the reads, and would not read a filter for a scan.
func TestAProofFindsDamageAnywhereInFilesThatHaveBeenRead(t *testing.T) {
	t.Parallel()
	const places = 12
	for _, suffix := range []string{".sst", ".blob"} {
		for place := range int64(places) {
			opts, random := Options{FS: vfs.NewCrashableMem(), MarkerDir: t.TempDir()}, rand.New(rand.NewPCG(2, 2))
			s := mustOpen(t, testDir, opts)
			var changes []disk.Change
			for i := range 2000 {
				changes = append(changes, disk.Change{Key: noise(random, 4), Value: noise(random, 1+2000*(i%100/99))})
			}
			check(t, errors.Join(s.Share(1).State.Write(changes), s.state.Flush()))
			check(t, errors.Join(s.Share(1).State.Scan(nil, nil, func(_, _ []byte) bool { return true }), proveStore(s)))
			path, size := largestFile(opts.FS, suffix)
			file, err := opts.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			check(t, err)
			at := (size - 4) * place / (places - 1)
			_, err = file.WriteAt([]byte("ROT!"), at)
			check(t, errors.Join(err, file.Close()))
			if err := proveStore(s); !errors.Is(err, disk.ErrDamaged) {
				t.Errorf("damage at %d of %d in %s gave %v", at, size, path, err)
			}
		}
	}
}

func largestFile(files vfs.FS, suffix string) (largest string, size int64) {
	for _, path := range filesUnder(files, testCurrent) {
		if info, err := files.Stat(path); err == nil && strings.HasSuffix(path, suffix) && info.Size() > size {
			largest, size = path, info.Size()
		}
	}
	return largest, size
}

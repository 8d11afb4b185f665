package store

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func wantSpan(t *testing.T, log disk.Log, first, end uint64) {
	t.Helper()
	_, extents, err := log.Load()
	check(t, err)
	if uint64(len(extents)) != end-first || len(extents) > 0 && extents[0].Index != first {
		t.Fatalf("got %v, want the entries from %d up to %d", extents, first, end)
	}
}

func TestLogEdges(t *testing.T) {
	withSmallFiles(t, func(t *testing.T, opts Options) {
		s := mustOpen(t, testDir, opts)
		log := s.Share(math.MaxUint64).Log
		if meta, _, err := log.Load(); meta != nil || err != nil {
			t.Fatalf("a new log has metadata %q, %v", meta, err)
		}
		log.Append(batchOf(5, 10, 100), func(error) {})
		wantSpan(t, log, 5, 15) // Load waits

		for maxBytes, want := range map[int]int{0: 1, 199: 1, 200: 2, 1 << 20: 4} {
			if entries, err := log.Entries(6, 10, maxBytes); err != nil || len(entries) != want {
				t.Errorf("%d bytes gave %d entries, %v; want %d", maxBytes, len(entries), err, want)
			}
		}
		for _, outside := range []span{{4, 6}, {14, 16}, {20, 21}} {
			if _, err := log.Entries(outside.first, outside.end, 1<<20); err == nil || errors.Is(err, disk.ErrDamaged) {
				t.Errorf("reading %v gave %v", outside, err)
			}
		}
		check(t, appendNow(log, batchOf(3, 4, 1))) // before the first
		wantSpan(t, log, 3, 7)
		log.Trim(math.MaxUint64) // must not reach entries that come later
		check(t, appendNow(log, batchOf(40, 2, 1)))
		wantSpan(t, log, 40, 42)
		log.Trim(40)
		check(t, s.Close())

		log = mustOpen(t, testDir, opts).Share(math.MaxUint64).Log
		wantSpan(t, log, 41, 42)
		if err := appendNow(log, batchOf(43, 1, 1)); err == nil {
			t.Fatal("a log took a hole")
		}
	})
}

// The seed is fixed unless -rapid.seed gives another.
func init() { _ = flag.Set("rapid.seed", "1") }

func TestAgreesWithModel(t *testing.T) {
	testkit.Long(t)
	withSmallFiles(t, func(t *testing.T, opts Options) {
		rapid.Check(t, func(t *rapid.T) {
			opts.FS = vfs.NewMem()
			s, err := Open(testDir, opts)
			check(t, err)
			defer func() { _ = s.Close() }()
			var last step
			for _, seed := range rapid.SliceOfN(rapid.Uint64(), 0, 12).Draw(t, "bursts") {
				random := rand.New(rand.NewPCG(seed, 1))
				for range random.IntN(30) {
					last = last.after.nextStep(random, 0)
					check(t, last.run(s))
				}
				if seed%4 == 0 {
					check(t, s.Close())
					s, err = Open(testDir, opts)
					check(t, err)
				}
				check(t, holdsOneOf(s, []step{last}))
			}
		})
	})
}

func TestSharesShareSyncsInOrder(t *testing.T) {
	withSmallFiles(t, func(t *testing.T, opts Options) {
		s := mustOpen(t, testDir, opts)
		opts.Faults.SetStalled(true)
		var order []int
		for i := range 120 {
			s.Share(uint64(i%60)).Log.Append(batchOf(uint64(1+i/60), 1, 10), func(err error) {
				if seen := s.marker.read().Log; err != nil || seen == 0 || seen != s.logSyncs.Load() {
					t.Errorf("append %d: %v, with the marker at %d", i, err, seen)
				}
				order = append(order, i)
			})
		}
		opts.Faults.SetStalled(false)
		wantSpan(t, s.Share(59).Log, 1, 3)
		if syncs := s.logSyncs.Load(); len(order) != 120 || !slices.IsSorted(order) || syncs > 2 {
			t.Fatalf("%d syncs finished %v", syncs, order)
		}
	})
}

// One group may append to, overwrite, trim and reset the same log.
func TestOneGroupWithManyChanges(t *testing.T) {
	withSmallFiles(t, func(t *testing.T, opts Options) {
		random := rand.New(rand.NewPCG(1, 1))
		var last step
		for range 20 {
			s := mustOpen(t, testDir, opts)
			opts.Faults.SetStalled(true)
			for range 12 {
				share, log := &last.after[0], s.Share(0).Log
				log.Append(share.append(random, 0), func(error) {})
				if len(share.entries)-share.trimmed > 3 {
					log.Trim(share.entries[share.trimmed].Index)
					share.trimmed++
				}
			}
			opts.Faults.SetStalled(false)
			check(t, holdsOneOf(s, []step{last}))
			check(t, s.Close())
		}
	})
}

// The quiet log is read while busy ones force its entries to move, and must not hold their space.
func TestQuietLogIsReadableAndPinsNothing(t *testing.T) {
	withSmallFiles(t, func(t *testing.T, opts Options) {
		s := mustOpen(t, testDir, opts)
		quiet := batchOf(1, 40, 1000)
		check(t, appendNow(s.Share(0).Log, quiet))
		var group sync.WaitGroup
		for id := range uint64(4) {
			group.Go(func() {
				log := s.Share(id + 1).Log
				for index := uint64(1); index <= 500; index++ {
					err := appendNow(log, batchOf(index, 1, 4000))
					log.Trim(index - 1)
					entries, readErr := s.Share(0).Log.Entries(1, 41, math.MaxInt)
					if err != nil || !slices.EqualFunc(entries, quiet.Entries, sameEntry) {
						t.Errorf("entry %d: %v, %v", index, err, readErr)
						return
					}
				}
			})
		}
		group.Wait()
		check(t, s.Close())
		s = mustOpen(t, testDir, opts)
		wantSpan(t, s.Share(0).Log, 1, 41)
		if size := s.Stats().Size; size > 2<<20 {
			t.Fatalf("%d bytes remain of 8 MB written", size)
		}
	})
}

func TestLargeEntryOnRealFiles(t *testing.T) {
	withSmallFiles(t, func(t *testing.T, opts Options) {
		dir, opts := t.TempDir(), Options{MarkerDir: opts.MarkerDir}
		s := mustOpen(t, dir, opts)
		if size := s.Stats().Size; size > 100<<10 {
			t.Errorf("an empty store takes %d bytes", size)
		}
		large := batchOf(1, 1, 40<<20)
		check(t, appendNow(s.Share(1).Log, large))
		check(t, appendNow(s.Share(1).Log, batchOf(2, 1, 10)))
		check(t, s.Close())
		entries, err := mustOpen(t, dir, opts).Share(1).Log.Entries(1, 3, 1<<20)
		if !slices.EqualFunc(entries, large.Entries, sameEntry) {
			t.Fatalf("got %d entries, %v", len(entries), err)
		}
	})
}

func TestIdleStoreWritesNothing(t *testing.T) {
	withSmallFiles(t, func(t *testing.T, opts Options) {
		synctest.Test(t, func(t *testing.T) {
			s := mustOpen(t, testDir, opts)
			steps := script(3, 300)
			runAll(t, s, steps)
			time.Sleep(time.Minute)
			settled := s.Stats()
			check(t, holdsOneOf(s, steps[300:]))
			time.Sleep(24 * time.Hour)
			if now := s.Stats(); now != settled {
				t.Fatalf("%+v became %+v", settled, now)
			}
		})
	})
}

func TestDropFreesStateWithoutFurtherWrites(t *testing.T) {
	opts := Options{FS: vfs.NewMem(), MarkerDir: t.TempDir(), memTableSize: 64 << 10}
	synctest.Test(t, func(t *testing.T) {
		s := mustOpen(t, testDir, opts)
		for i := range 400 {
			check(t, s.Share(1).State.Write([]disk.Change{{Key: fmt.Append(nil, i), Value: make([]byte, 10000)}}))
		}
		time.Sleep(time.Minute)
		check(t, s.Drop(1))
		time.Sleep(time.Minute)
		if size := s.Stats().Size; size > 1<<20 {
			t.Fatalf("%d bytes remain of 4 MB", size)
		}
	})
}

func TestSnapshotsAndClose(t *testing.T) {
	withSmallFiles(t, func(t *testing.T, opts Options) {
		s := mustOpen(t, testDir, opts)
		share := s.Share(7)
		for i := range 5 {
			check(t, share.State.Write([]disk.Change{{Key: fmt.Append(nil, i), Value: []byte("old")}}))
		}
		fixed := share.State.Snapshot()
		check(t, share.State.Write([]disk.Change{{Key: []byte("0"), End: []byte("9")}}))
		if value, err := share.State.Get([]byte("1")); value != nil || err != nil {
			t.Fatalf("a deleted key has %q, %v", value, err)
		}
		seen := ""
		check(t, fixed.Scan([]byte("1"), []byte("4"), func(key, value []byte) bool {
			seen += string(key) + string(value)
			return key[0] < '2'
		}))
		if seen != "1old2old" {
			t.Fatalf("the snapshot showed %q", seen)
		}

		check(t, s.Close()) // with the snapshot open
		_, getErr := fixed.Get([]byte("1"))
		_, lateErr := share.State.Snapshot().Get([]byte("1"))
		_, _, loadErr := share.Log.Load()
		fixed.Close()
		for i, err := range []error{getErr, lateErr, loadErr, share.State.Write(nil), appendNow(share.Log, batchOf(1, 1, 1)), s.Drop(7)} {
			if !errors.Is(err, ErrClosed) {
				t.Errorf("call %d after Close gave %v", i, err)
			}
		}
	})
}

package store

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// smallFS is a real folder that takes only so many bytes.
type smallFS struct {
	vfs.FS
	dir  string
	size atomic.Int64
}

func smallDisk(t *testing.T) (*smallFS, Options) {
	t.Parallel()
	files := &smallFS{FS: vfs.Default, dir: t.TempDir()}
	files.size.Store(1 << 40)
	spare := func([]byte) (disk.Change, bool) { return disk.Change{Key: []byte{1}, End: []byte{2}}, true }
	return files, Options{FS: files, MarkerDir: t.TempDir(), Scraps: Scraps{Keys: spare}, segmentSize: 1 << 20}
}

func (s *smallFS) used() int64 { return treeSize(s.FS, s.dir) }

func (s *smallFS) leave(free int64) { s.size.Store(s.used() + free) }

func (s *smallFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: uint64(s.size.Load()), AvailBytes: uint64(max(s.size.Load()-s.used(), 0))}, nil
}

func (s *smallFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(path, category)
	return smallFile{file, s}, err
}

func (s *smallFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.OpenReadWrite(path, category, options...)
	return smallFile{file, s}, err
}

type smallFile struct {
	vfs.File
	on *smallFS
}

func (f smallFile) grow(by int64) error {
	if size := f.on.size.Load(); by > 0 && size < 1<<40 && f.on.used()+by > size {
		return &fs.PathError{Op: "write", Err: syscall.ENOSPC}
	}
	return nil
}

func (f smallFile) Write(data []byte) (int, error) {
	if err := f.grow(int64(len(data))); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

func (f smallFile) WriteAt(data []byte, offset int64) (int, error) {
	info, err := f.Stat()
	if err == nil {
		err = f.grow(offset + int64(len(data)) - info.Size())
	}
	if err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

const bulkValue = 64 << 10

func bulkKey(area byte, n int) []byte { return []byte{area, byte(n >> 8), byte(n)} }

func bulk(n int) []byte { return noise(rand.New(rand.NewPCG(uint64(n), 0)), bulkValue) }

// fill gives a share a log, and writes so many values to an area of its state.
func fill(t *testing.T, s *Store, id uint64, area byte, count int) {
	check(t, appendNow(s.Share(id).Log, disk.Batch{Meta: []byte("meta")}))
	for n := 0; n < count; {
		var changes []disk.Change
		for ; n < count && len(changes) < 4; n++ {
			changes = append(changes, disk.Change{Key: bulkKey(area, n), Value: bulk(n)})
		}
		slices.Reverse(changes) // Like a checkpoint's, they go through the journal.
		check(t, s.Share(id).State.Write(changes))
	}
}

func checkFilled(t *testing.T, s *Store, id uint64, count int) {
	t.Helper()
	for n := range count {
		value, err := s.Share(id).State.Get(bulkKey(0, n))
		if check(t, err); !bytes.Equal(value, bulk(n)) {
			t.Fatalf("value %d of share %d has changed", n, id)
		}
	}
}

func tendUntil(t *testing.T, s *Store, what string, holds func() bool) {
	t.Helper()
	testkit.Poller(20*time.Millisecond, time.Minute)(t, what, func() bool {
		s.Tend()
		check(t, s.Err())
		return holds()
	})
}

func TestManySmallDeletionsGiveTheirRoomBack(t *testing.T) {
	files, opts := smallDisk(t)
	const shares, count = 12, 16
	s := mustOpen(t, files.dir, opts)
	for id := range uint64(shares) {
		fill(t, s, id, 0, count)
	}
	files.leave(headroom)
	for id := uint64(1); id < shares; id++ {
		var changes []disk.Change
		for n := range count {
			changes = append(changes, disk.Change{Key: bulkKey(0, n)})
		}
		if check(t, s.Share(id).State.Write(changes)); id == shares/2 {
			check(t, s.Close())
			s = mustOpen(t, files.dir, opts)
		}
	}
	tendUntil(t, s, "the room is back", func() bool { return files.used() < shares*count*bulkValue/2 })
	checkFilled(t, s, 0, count)
}

func TestAStoreOpensOnADiskWithNoByteFree(t *testing.T) {
	testkit.Long(t)
	const count = 150
	for name, waste := range map[string]func(*testing.T, *Store){
		"half a copy": func(t *testing.T, s *Store) { fill(t, s, 2, 1, count) },
		"half a recovery": func(t *testing.T, s *Store) {
			for n := range count {
				check(t, s.Share(2).State.Write([]disk.Change{{Key: bulkKey(0, n), Value: bulk(n)}}))
			}
		},
		"a log that was trimmed": func(t *testing.T, s *Store) {
			for n := range uint64(count) {
				check(t, appendNow(s.Share(2).Log, batchOf(n+1, 1, bulkValue/2)))
				check(t, appendNow(s.Share(1).Log, batchOf(n+1, 1, map[bool]int{false: 10, true: bulkValue}[n >= count/2])))
			}
			s.Share(2).Log.Trim(count)
		},
	} {
		t.Run(name, func(t *testing.T) {
			files, opts := smallDisk(t)
			s := mustOpen(t, files.dir, opts)
			fill(t, s, 3, 0, 20)
			waste(t, s)
			check(t, s.state.Flush())
			fill(t, s, 4, 0, 6) // stays in the journal
			_, before, err := s.Share(1).Log.Load()
			check(t, errors.Join(err, s.Close()))
			for _, journal := range obsoleteJournals(t, files.dir) {
				check(t, os.Remove(journal))
			}
			files.leave(0)
			for range 2 {
				s = mustOpen(t, files.dir, opts)
				tendUntil(t, s, "there is room", func() bool { return files.size.Load()-files.used() > 3<<20 && !s.state.hollowed.Load() })
				checkFilled(t, s, 3, 20)
				checkFilled(t, s, 4, 6)
				if entries, err := s.Share(1).Log.Entries(1, uint64(len(before))+1, 1<<30); err != nil || len(entries) != len(before) ||
					len(before) > 0 && len(entries[len(before)-1].Data) != bulkValue {
					t.Fatalf("%d of %d entries are left: %v", len(entries), len(before), err)
				}
				check(t, s.Close())
			}
		})
	}
}

// obsoleteJournals lists all but the newest, which a test has just flushed. They would be room enough.
func obsoleteJournals(t *testing.T, dir string) []string {
	journals, err := filepath.Glob(filepath.Join(dir, currentName, stateName, "*.log"))
	check(t, err)
	return journals[:len(journals)-1]
}

func TestNeitherACompactionNorACheckpointFillsTheDisk(t *testing.T) {
	files, opts := smallDisk(t)
	s := mustOpen(t, files.dir, opts)
	// Small values stay in the tables, which a compaction must write again.
	const keys = 10_000
	var rows, deletions []disk.Change
	for n := range keys {
		if rows = append(rows, disk.Change{Key: bulkKey(0, n), Value: make([]byte, 900)}); n%100 == 0 {
			deletions = append(deletions, disk.Change{Key: bulkKey(0, n)})
		}
	}
	check(t, s.Share(1).State.Write(rows))
	check(t, s.state.Compact(t.Context(), stateKey(1, nil), stateLimit(1, nil), false))
	for range 2 { // so that no file is still to be deleted
		check(t, s.Close())
		s = mustOpen(t, files.dir, opts)
	}
	files.leave(1 << 20)
	s.fs.measure()
	check(t, s.Share(1).State.Write(deletions))
	tendUntil(t, s, "a compaction gives up", s.state.compactions.cramped.Load)
	if err := s.Share(1).State.Write([]disk.Change{{Key: []byte{0}, Value: make([]byte, 2<<20)}}); !errors.Is(err, ErrNoRoom) {
		t.Errorf("a write that cannot fit gave %v", err)
	}
	check(t, s.Share(1).State.Write([]disk.Change{{End: []byte{}}}))
	tendUntil(t, s, "the room is back", func() bool { return files.size.Load()-files.used() > 5<<20 })
}

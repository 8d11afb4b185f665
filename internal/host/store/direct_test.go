package store

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/host/loop"
)

func newLoop(t testing.TB) *loop.Loop {
	l := loop.New()
	t.Cleanup(l.Close)
	return l
}

// memorySectors is a sectorWriter whose write a crash can tear.
type memorySectors struct {
	fs     vfs.FS
	path   string
	memory []byte
}

func inSectors(t *testing.T, opts Options) Options {
	opts.Loop = newLoop(t)
	opts.sectorWriter = func(opts Options, _ string) (sectorWriter, int64, error) {
		return &memorySectors{fs: opts.FS}, 512, nil
	}
	return opts
}

func (m *memorySectors) open(path string) error { m.path = path; return nil }
func (m *memorySectors) buffer() []byte         { return m.memory }
func (m *memorySectors) release()               {}

func (m *memorySectors) write(t *loop.Task, sectors []byte, offset int64) (err error) {
	if len(sectors)%512 != 0 || offset%512 != 0 {
		return unix.EINVAL
	}
	t.Aside(func() {
		var file vfs.File
		if file, err = m.fs.OpenReadWrite(m.path, vfs.WriteCategoryUnspecified); err == nil {
			_, err = file.WriteAt(sectors, offset)
			err = errors.Join(inOrder(func() error { return err }, file.SyncData), file.Close())
		}
	})
	return err
}

// Frames without padding are those of format 1.
func TestALogMayChangeBetweenCachedAndDirectWritesAtEachStart(t *testing.T) {
	t.Parallel()
	dir, steps, l := t.TempDir(), script(11, 240), newLoop(t)
	for start := range 6 {
		opts := Options{MarkerDir: dir + "/markers", segmentSize: 64 << 10}
		if start%2 == 1 {
			opts.Loop = l
		}
		s := mustOpen(t, dir+"/data", opts)
		if opts.Loop != nil && s.log.direct.writer == nil {
			t.Skip("this system has no direct writes")
		}
		runAll(t, s, steps[40*start+1:40*start+41])
		check(t, errors.Join(holdsOneOf(s, steps[40*start+40:][:1]), s.Close()))
		if s.Notice() != "" {
			t.Fatalf("start %d: %s", start, s.Notice())
		}
	}
}

func TestASmallAppendWritesOneSectorAndOneForItsEndMark(t *testing.T) {
	withSmallFiles(t, func(t *testing.T, opts Options) {
		s := mustOpen(t, testDir, inSectors(t, opts))
		check(t, appendNow(s.Share(0).Log, batchOf(1, 1, 100)))
		before := s.Stats()
		check(t, appendNow(s.Share(0).Log, batchOf(2, 1, 100)))
		if after := s.Stats(); after.BytesWritten != before.BytesWritten+2*512 || after.Syncs != before.Syncs+1 {
			t.Errorf("it went from %+v to %+v", before, after)
		}
	})
}

// Each return to the loop takes a pass, which on an overloaded host is far longer than the write.
func TestALargeAppendIsSavedAndAnsweredWithoutReturningToTheLoop(t *testing.T) {
	withSmallFiles(t, func(t *testing.T, opts Options) {
		s := mustOpen(t, testDir, inSectors(t, opts))
		for index, size := range []int{100, maxDirectFrame, maxDirectFrame, 100} {
			aside := make(chan bool)
			s.Share(0).Log.Append(batchOf(uint64(index+1), 1, size), func(err error) { aside <- err == nil && s.log.direct.task.IsAside() })
			if got := <-aside; got != (size == maxDirectFrame) {
				t.Errorf("an append of %d bytes was saved and answered off the loop: %v", size, got)
			}
		}
		entries, err := s.Share(0).Log.Entries(1, 5, 4*maxDirectFrame)
		if err != nil || len(entries) != 4 {
			t.Errorf("the log has %d entries: %v", len(entries), err)
		}
	})
}

func TestAStalledDiskWritesNothingAndLeavesTheLoopFree(t *testing.T) {
	withSmallFiles(t, func(t *testing.T, opts Options) {
		opts = inSectors(t, opts)
		s, steps := mustOpen(t, testDir, opts), script(5, 20)
		runAll(t, s, steps)
		opts.Faults.SetStalled(true)
		result := make(chan error, 1)
		s.Share(0).Log.Append(batchOf(1, 0, 0), func(err error) { result <- err })
		<-opts.Loop.Go(func(t *loop.Task) { t.Sleep(10 * time.Millisecond) }).Done()
		if check(t, s.Close()); <-result == nil {
			t.Fatal("an append finished without its sync")
		}
		opts.Faults.SetStalled(false)
		check(t, recovers(opts, nil, steps[20:], true))
	})
}

func TestOpenWaitsForAWriteThatOutlivedItsProcess(t *testing.T) {
	t.Parallel()
	dir, opts := t.TempDir(), Options{MarkerDir: t.TempDir() + "/markers"}
	s := mustOpen(t, dir, opts)
	check(t, s.Close())
	orphan, err := os.Open(s.path(currentName, logName, "0000000001.seg"))
	check(t, err)
	check(t, unix.Flock(int(orphan.Fd()), unix.LOCK_SH))
	var ended atomic.Bool
	time.AfterFunc(200*time.Millisecond, func() { ended.Store(true); _ = orphan.Close() })
	if mustOpen(t, dir, opts); !ended.Load() {
		t.Error("the log was read while it could still change")
	}
}

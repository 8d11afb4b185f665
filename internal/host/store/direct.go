package store

import (
	"bufio"
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/host/loop"
)

const (
	// maxSector bounds the padding of a frame.
	maxSector = 4 << 10
	// maxDirectFrame is where a frame's copy would cost more memory than the saved wake-ups are worth.
	maxDirectFrame = 1 << 20
)

var padding [maxSector]byte

// errRefused is a sectorWriter's error if the kernel would not take a write, as when it is short of memory. The disk may be sound.
var errRefused = errors.New("the kernel has refused a direct write")

// sectorWriter makes whole sectors durable with one call, past the kernel's cache, and blocks no thread.
type sectorWriter interface {
	// open turns to another file. It may block.
	open(path string) error
	// buffer is empty, and has room for maxDirectFrame bytes. Only it can be written.
	buffer() []byte
	write(t *loop.Task, sectors []byte, offset int64) error
	release()
}

// direct is the segment log's quick way to the disk. Its zero value never applies.
type direct struct {
	writer sectorWriter
	sector int64
	// task is the committer, which must step aside for whatever blocks.
	task *loop.Task
	// The writer has opened segment, which is at path.
	segment uint32
	path    string
}

// goDirect has frames written as whole sectors from now on, and reports false if the system cannot.
func (l *segmentLog) goDirect(opts Options) bool {
	writer, sector, err := opts.sectorWriter(opts, l.files.path(l.headNumber()))
	if err != nil {
		opts.Logger.Debug("the log is written through the kernel's cache", "reason", err)
		return false
	}
	l.direct = direct{writer: writer, sector: sector}
	l.files.direct.Store(true)
	return true
}

// paddingAfter is how many bytes take a frame from its end to that of a sector.
func (d *direct) paddingAfter(end int64) int64 {
	if d.writer == nil {
		return 0
	}
	return -end & (d.sector - 1)
}

// persist makes a frame durable. A very large one goes through the cache, as does the first
// after frames without padding.
func (l *segmentLog) persist(f *frame) error {
	d := &l.direct
	if d.writer != nil && d.segment != f.segment {
		d.segment, d.path = f.segment, l.files.path(f.segment)
		if err := l.aside(func() error { return d.writer.open(d.path) }); err != nil {
			return err
		}
	}
	if d.writer == nil || d.task.IsAside() || f.offset%d.sector != 0 || f.size()+d.sector > maxDirectFrame {
		return l.aside(func() error { return l.writeCached(f) })
	}
	sectors := append(f.append(d.writer.buffer()), l.table...)
	for _, data := range l.data {
		sectors = append(sectors, data...)
	}
	mark := endMark(f.stamp)
	sectors = append(append(sectors, mark[:]...), padding[len(mark):d.sector]...)
	return l.files.fs.writeThrough(d.task, d.path, len(sectors), func() error {
		if err := d.writer.write(d.task, sectors, f.offset); !errors.Is(err, errRefused) {
			return err
		}
		return l.aside(func() error { return l.writeCached(f) })
	})
}

func (l *segmentLog) writeCached(f *frame) error {
	if l.out == nil {
		l.out = bufio.NewWriterSize(nil, 128<<10)
	}
	// The writer keeps its first error for Flush, and passes large entries on without a copy.
	l.out.Reset(io.NewOffsetWriter(l.head, f.offset))
	_, _ = l.out.Write(f.append(l.out.AvailableBuffer()))
	_, _ = l.out.Write(l.table)
	for _, data := range l.data {
		_, _ = l.out.Write(data)
	}
	mark := endMark(f.stamp)
	_, _ = l.out.Write(append(l.out.AvailableBuffer(), mark[:]...))
	return inOrder(l.out.Flush, l.head.SyncData)
}

// aside runs a step of the committer that may block.
func (l *segmentLog) aside(step func() error) (err error) {
	l.direct.task.Aside(func() { err = step() })
	return err
}

// writeThrough is a write that is its own sync, with the faults of both. Nothing is written until those have passed.
func (w *watchedFS) writeThrough(t *loop.Task, path string, size int, write func() error) error {
	return w.change("write", path, func() error {
		faults := w.opts.Faults
		err := faults.space()
		if err == nil && faults.stalled() {
			t.Aside(func() { err = faults.awaitResume(w.impatient) })
		}
		if err != nil {
			return err
		}
		t.Sleep(w.opts.SyncDelay)
		w.syncs.Add(1)
		w.written.Add(uint64(size))
		return write()
	})
}

// awaitOrphans outlasts any write that a killed process left under way in the segments.
func (s *segmentFiles) awaitOrphans(segments []uint32) error {
	if s.fs.FS != vfs.Default {
		return nil
	}
	for _, segment := range segments {
		file, err := os.Open(s.path(segment))
		if err != nil {
			return readFailure(err)
		}
		// A filesystem without locks has had no such write.
		for errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_EX), unix.EINTR) {
		}
		_ = file.Close()
	}
	return nil
}

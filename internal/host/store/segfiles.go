package store

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// firstSegmentSize doubles with each segment until it is Options.segmentSize.
	firstSegmentSize = 64 << 10
	// So many segments that are no longer needed wait to be recycled, or as many as are in use. Many logs
	// free theirs in bursts, and each write to a new file must also sync its length and blocks.
	fewSpares = 8
	// bulkFrame is the mean frame size above which writing a segment twice
	// costs more than syncing its length with each frame.
	bulkFrame = 16 << 10
	// Zeros go to the disk in pieces, fillPause apart, so that no commit waits behind many.
	fillPiece = 64 << 10
	fillPause = 5 * time.Millisecond
)

// segmentFiles makes, recycles and removes segments, away from the commits' path.
// Only the committer calls its methods. The errors of background work blow the fuse.
type segmentFiles struct {
	fs       *watchedFS
	dir      string
	fullSize int64

	spares []uint32
	next   chan vfs.File // not nil once the next segment is under way; delivers nil on failure
	tasks  sync.WaitGroup
	// direct is set once frames are written past the kernel's cache.
	direct atomic.Bool
	// hurried is set once the next segment will soon be needed.
	hurried atomic.Bool
	// reading is held shared from looking an entry up until it has been read.
	reading sync.RWMutex
}

func (s *segmentFiles) path(segment uint32) string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf("%010d.seg", segment))
}

func (s *segmentFiles) list() (segments []uint32, err error) {
	names, err := s.fs.List(s.dir)
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, ".seg")
		if number, err := strconv.ParseUint(digits, 10, 32); isSegment && len(digits) == 10 && err == nil {
			segments = append(segments, uint32(number))
		}
	}
	slices.Sort(segments)
	return segments, err
}

// inspect opens a segment for reading. Any goroutine may call it.
func (s *segmentFiles) inspect(segment uint32, read func(file io.ReaderAt, length int64) error) error {
	file, err := s.fs.openJudged(s.path(segment))
	if err != nil {
		return readFailure(err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil {
		err = read(file, info.Size())
	}
	if err != nil {
		return readFailure(fmt.Errorf("%s: %w", s.path(segment), err))
	}
	return nil
}

func (s *segmentFiles) capacity(segment uint32) int64 {
	return min(firstSegmentSize<<min(segment-1, 16), s.fullSize)
}

// prepare starts on the next segment, unless it has already.
func (s *segmentFiles) prepare(segment uint32, bulk bool) {
	if s.next != nil {
		return
	}
	var spare uint32
	if _, err := s.fs.Stat(s.path(segment)); err != nil && len(s.spares) > 0 {
		spare, s.spares = s.spares[0], s.spares[1:]
	}
	next := make(chan vfs.File, 1)
	s.next = next
	s.hurried.Store(false)
	s.tasks.Go(func() {
		file, err := s.build(segment, spare, bulk)
		if err != nil {
			s.fs.fuse.blow(err)
		}
		next <- file
	})
}

// prepared reports whether the next segment durably exists.
func (s *segmentFiles) prepared() bool { return len(s.next) > 0 && s.fs.fuse.err() == nil }

// take waits for the next segment.
func (s *segmentFiles) take() (vfs.File, error) {
	s.hurried.Store(true)
	file := <-s.next
	if s.next = nil; file == nil {
		return nil, s.fs.fuse.err()
	}
	return file, nil
}

// build returns a segment whose blocks are already written, so that syncing a frame
// need not sync the filesystem's own records too.
func (s *segmentFiles) build(segment, spare uint32, bulk bool) (vfs.File, error) {
	if spare != 0 {
		s.awaitReaders()
		if err := s.fs.Rename(s.path(spare), s.path(segment)); err != nil {
			return nil, err
		}
	}
	file, err := s.fs.OpenReadWrite(s.path(segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if !bulk && !s.fs.spent() {
		err = s.extend(file, s.capacity(segment))
	}
	if err = errors.Join(err, file.Sync(), syncDir(s.fs, s.dir)); err != nil {
		_ = file.Close()
		return nil, err
	}
	if s.direct.Load() { // A write to a page that is cached would have to wake one of the kernel's threads.
		uncache(int(file.Fd()))
	}
	return file, nil
}

func (s *segmentFiles) extend(file vfs.File, length int64) error {
	info, err := file.Stat()
	if err != nil || info.Size() >= length {
		return err
	}
	// Linux caches a larger write than a page as one unit, and each frame that goes through the cache then dirties all of it.
	zeros := make([]byte, 4<<10)
	if s.direct.Load() {
		zeros = make([]byte, fillPiece)
	}
	for offset := info.Size(); offset < length && err == nil; offset += int64(len(zeros)) {
		if offset > 0 && offset%fillPiece == 0 && !s.hurried.Load() {
			if _, err := file.SyncTo(offset); err != nil {
				return err
			}
			time.Sleep(fillPause)
		}
		_, err = file.WriteAt(zeros[:min(int64(len(zeros)), length-offset)], offset)
	}
	return err
}

// retire takes a segment that a durable frame says is no longer needed, while inUse others are.
func (s *segmentFiles) retire(segment uint32, inUse int) {
	if info, err := s.fs.Stat(s.path(segment)); err == nil && info.Size() > s.fullSize/2 && info.Size() <= 2*s.fullSize {
		s.spares = append(s.spares, segment)
	} else {
		s.remove(segment)
	}
	s.shed(max(fewSpares, inUse))
}

// shed gives up all but so many spares.
func (s *segmentFiles) shed(keep int) {
	keep = min(keep, len(s.spares))
	for _, segment := range s.spares[keep:] {
		s.remove(segment)
	}
	s.spares = s.spares[:keep]
}

func (s *segmentFiles) remove(segment uint32) {
	s.tasks.Go(func() {
		s.awaitReaders()
		_ = s.fs.Remove(s.path(segment))
	})
}

// awaitReaders outlasts the reads that may have found a segment before it was retired.
func (s *segmentFiles) awaitReaders() {
	s.reading.Lock()
	defer s.reading.Unlock()
}

func (s *segmentFiles) close() {
	s.hurried.Store(true)
	s.tasks.Wait()
	if s.next != nil {
		if file, err := s.take(); err == nil {
			_ = file.Close()
		}
	}
}

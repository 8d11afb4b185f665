package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

func openSegmentLog(files *watchedFS, dir string, opts Options) (*segmentLog, stamp, error) {
	l := newSegmentLog(files, dir, opts)
	segments, err := l.files.list()
	if err != nil {
		return nil, stamp{}, readFailure(err)
	}
	if err := l.files.awaitOrphans(segments); err != nil {
		return nil, stamp{}, err
	}
	last, err := l.lastFrame(segments)
	if err != nil {
		return nil, stamp{}, err
	}
	var frames [][]*frame
	err = inOrder(
		func() error { return l.checkTail(segments, last) },
		func() (err error) { frames, err = l.framesUpTo(last); return err },
		func() error { return l.replay(frames, last) },
		func() error { return l.finishTurn(frames, last) },
		func() error { return l.resume(segments, last) },
	)
	if err != nil {
		return nil, stamp{}, err
	}
	l.last = last.withoutRecords()
	return l, last.stamp, nil
}

func (l *segmentLog) visitFrames(segment uint32, visit func(*frame) error) error {
	return l.files.inspect(segment, func(file io.ReaderAt, length int64) error {
		return readFrames(file, length, segment, visit)
	})
}

// lastFrame finds the newest whole frame, which says where the log starts.
func (l *segmentLog) lastFrame(segments []uint32) (last *frame, err error) {
	for _, segment := range slices.Backward(segments) {
		err := l.visitFrames(segment, func(f *frame) error { last = f; return nil })
		if last != nil || err != nil {
			return last, err
		}
	}
	return nil, damaged("%s holds no whole frame", l.files.dir)
}

// checkTail tells a torn write from damage: the frame after last may have been started,
// but any frame after that was written only once it had been synced.
func (l *segmentLog) checkTail(segments []uint32, last *frame) error {
	if !slices.Contains(segments, last.newest) {
		return damaged("%s is missing", l.files.path(last.newest))
	}
	for _, segment := range segments[slices.Index(segments, last.segment):] {
		err := l.files.inspect(segment, func(file io.ReaderAt, length int64) error {
			offset := int64(0)
			if segment == last.segment {
				offset = last.offset + last.size()
			}
			tail := io.NewSectionReader(file, offset, length-offset)
			var header [frameHeaderSize]byte
			if _, err := tail.ReadAt(header[:], 0); err != nil && !errors.Is(err, io.EOF) {
				return err
			}
			l.torn = l.torn || beginsNextFrame(header, segment, last.stamp) || last.marked && tail.Size() > 0 && !awaitsNextFrame(header, segment, last)
			return refuseLaterFrames(tail, segment, last.stamp)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// awaitsNextFrame reports whether a place where the frame after last would start is as it was before any such frame.
// A segment that has yet to be used starts with zeros, or with a frame of its earlier life.
func awaitsNextFrame(header [frameHeaderSize]byte, segment uint32, last *frame) bool {
	if segment == last.segment {
		mark := endMark(last.stamp)
		return bytes.HasPrefix(header[:], mark[:])
	}
	return header == [frameHeaderSize]byte{} || little.Uint32(header[:]) == checksum(header[4:])
}

// beginsNextFrame reports whether a tail starts with the header of the frame after last, which may itself be damaged.
// Two of its three known fields must agree, since the frames of a recycled file's earlier life share one.
func beginsNextFrame(header [frameHeaderSize]byte, segment uint32, last stamp) bool {
	found := parseStamp(header[4:])
	store, number, place := found.Store == last.Store, found.Log == last.Log+1, little.Uint32(header[4+stampSize:]) == segment
	return store && (number || place) || number && place
}

// refuseLaterFrames looks for headers at any offset, by the store's id that they start with.
func refuseLaterFrames(in *io.SectionReader, segment uint32, last stamp) error {
	const step = 64 << 10
	id, window := little.AppendUint64(nil, last.Store), make([]byte, step+frameHeaderSize)
	for offset := int64(0); offset+frameHeaderSize <= in.Size(); offset += step {
		rest := window[:min(int64(len(window)), in.Size()-offset)]
		if n, err := in.ReadAt(rest, offset); n < len(rest) {
			return err
		}
		for ; len(rest) >= frameHeaderSize; rest = rest[1:] {
			at := bytes.Index(rest[4:], id)
			if at < 0 {
				break
			}
			rest = rest[at:]
			if header, ok := parseFrameHeader(rest, segment); ok && header.stamp.Log > last.Log+1 {
				return fmt.Errorf("frame %d is unreadable, but frame %d was written after it", last.Log+1, header.stamp.Log)
			}
		}
	}
	return nil
}

// replayedLog gathers one log. Until the end it may have holes, since entries that were
// copied forward come after their successors.
type replayedLog struct {
	newest  record
	segment uint32
	places  map[uint64]place
}

// replay builds the index from the frames up to last, which must be consecutive.
func (l *segmentLog) replay(frames [][]*frame, last *frame) error {
	logs := map[uint64]*replayedLog{}
	var previous *frame
	l.oldest, l.newest = last.oldest, last.newest
	for _, segment := range frames {
		if l.used, l.headFrames = append(l.used, 0), int64(len(segment)); len(segment) == 0 {
			return damaged("%s holds no whole frame", l.files.path(l.headNumber()))
		}
		for _, f := range segment {
			if f.stamp.Store != last.stamp.Store {
				return damaged("%s: frame %d is from another store", l.files.path(f.segment), f.stamp.Log)
			}
			if previous != nil && f.stamp.Log != previous.stamp.Log+1 {
				return damaged("%s: frame %d follows frame %d", l.files.path(f.segment), f.stamp.Log, previous.stamp.Log)
			}
			previous = f
			*l.headUsed() += f.size()
			gather(logs, f)
		}
	}
	return l.indexAll(logs)
}

// framesUpTo reads and checks segments, several at a time. Sixty busy Bodies have hundreds, and none is in the kernel's cache.
func (l *segmentLog) framesUpTo(last *frame) ([][]*frame, error) {
	const atOnce = 8
	first := last.oldest
	if first == 0 || first > last.segment {
		return nil, damaged("frame %d starts the log at segment %d", last.stamp.Log, first)
	}
	frames := make([][]*frame, last.segment-first+1)
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i := range frames {
		group.Go(func() error {
			return l.visitFrames(first+uint32(i), func(f *frame) error { frames[i] = append(frames[i], f); return nil })
		})
	}
	return frames, group.Wait()
}

func gather(logs map[uint64]*replayedLog, f *frame) {
	for _, r := range f.records {
		if r.isMarkNotice() {
			continue
		}
		if len(r.meta) == 0 {
			delete(logs, r.id)
			continue
		}
		log := logs[r.id]
		if log == nil {
			log = &replayedLog{places: map[uint64]place{}}
			logs[r.id] = log
		}
		log.newest, log.segment = r, f.segment
		for i, p := range r.places {
			log.places[r.index+uint64(i)] = p
		}
	}
}

func (l *segmentLog) indexAll(logs map[uint64]*replayedLog) error {
	for id, log := range logs {
		whole := log.newest
		whole.index, whole.places = whole.span.first, nil
		for index := whole.span.first; index < whole.span.end; index++ {
			p, found := log.places[index]
			if !found {
				return damaged("%w", notRetained(id, index))
			}
			whole.places = append(whole.places, p)
		}
		l.index.apply(whole, log.segment)
	}
	return nil
}

// finishTurn erases the mark before a last frame that begins a segment, since its writer may have been killed first.
func (l *segmentLog) finishTurn(frames [][]*frame, last *frame) error {
	if last.offset > 0 || len(frames) < 2 {
		return nil
	}
	earlier := frames[len(frames)-2]
	before := earlier[len(earlier)-1]
	info, err := l.files.fs.Stat(l.files.path(before.segment))
	if err != nil || !before.marked || info.Size() == before.offset+before.size() { // A full disk had it cut off, and may not let it grow.
		return err
	}
	return l.eraseMark(before)
}

// resume makes the last frame durable before anything relies on it. It may be only in the
// kernel's cache, and after a failed sync even marked as clean there, so it is written again.
func (l *segmentLog) resume(segments []uint32, last *frame) (err error) {
	if l.head, err = l.files.fs.OpenReadWrite(l.files.path(last.segment), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	_, err = io.Copy(io.NewOffsetWriter(l.head, last.offset), io.NewSectionReader(l.head, last.offset, last.size()))
	if err == nil {
		err = l.head.SyncData()
	}
	if err != nil {
		_ = l.head.Close()
		return err
	}
	for _, segment := range segments {
		if segment < l.oldest {
			l.files.retire(segment, len(l.used))
		}
	}
	return nil
}

package store

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

// Damage to one share sets all aside, and a Body whose other holders are gone gets no refill. So those files can still be read.

// Asides lists the folders in dir that have been set aside, the newest first.
func Asides(dir string, opts Options) ([]string, error) {
	names, err := opts.withDefaults().FS.List(dir)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, asidePrefix) })
	slices.Sort(names)
	slices.Reverse(names)
	return names, err
}

// ReadAside opens one share of such a folder, which may be open only once at a time. Its log ends before the first
// entry that is damaged, and nothing may be written. The storage is nil if the folder has no log of that share.
func ReadAside(dir, name string, id uint64, opts Options) (storage *disk.Storage, done func(), err error) {
	opts = opts.withDefaults()
	s := &Store{dir: dir, opts: opts, fs: newWatchedFS(dir, opts), snapshots: map[*snapshot]struct{}{}}
	s.log = newSegmentLog(s.fs, s.path(name, logName), opts)
	if err := s.log.salvage(id); err != nil || !s.log.has(id) {
		s.log.files.close()
		return nil, nil, err
	}
	s.state, err = startDatabase(s.fs, s.path(name, stateName), opts, readOnly)
	if err != nil { // A journal has only the last writes, which few shares need.
		s.fs = newWatchedFS(dir, opts)
		s.state, err = startDatabase(s.fs, s.path(name, stateName), opts, func(o *pebble.Options) {
			readOnly(o)
			o.FS = withoutJournals{o.FS}
		})
	}
	if err != nil {
		s.log.files.close()
		return nil, nil, readFailure(err)
	}
	share := s.Share(id)
	share.Blobs = &blobShare{store: s, dir: s.path(name, blobsName, strconv.FormatUint(id, 16))}
	return &share, func() {
		s.log.files.close()
		_ = s.state.Close() // nothing was written
	}, nil
}

func readOnly(o *pebble.Options) {
	o.ReadOnly, o.ErrorIfNotExists, o.DisableConsistencyCheck = true, true, true
}

type withoutJournals struct{ vfs.FS }

func (w withoutJournals) List(dir string) ([]string, error) {
	names, err := w.FS.List(dir)
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, ".log") }), err
}

// salvage indexes one log from whatever frames can be read, and changes no file.
func (l *segmentLog) salvage(id uint64) error {
	segments, err := l.files.list()
	logs := map[uint64]*replayedLog{}
	for _, segment := range segments {
		contents, failed := l.readAround(segment)
		err = errors.Join(err, failed)
		for offset := 0; offset < len(contents); {
			f := frameAt(contents, offset, segment)
			if f == nil {
				offset++
				continue
			}
			f.records = slices.DeleteFunc(f.records, func(r record) bool { return r.id != id })
			gather(logs, f)
			for _, r := range f.records {
				for i, p := range r.places {
					if end := int64(p.offset) + int64(p.size); logs[id] != nil && (end > int64(len(contents)) || checksum(contents[p.offset:end]) != p.sum) {
						delete(logs[id].places, r.index+uint64(i))
					}
				}
			}
			offset += int(f.size())
		}
	}
	if log := logs[id]; log != nil {
		log.endAtHole()
	}
	return errors.Join(err, l.indexAll(logs))
}

// endAtHole keeps the first run of entries.
func (log *replayedLog) endAtHole() {
	s := &log.newest.span
	has := func(index uint64) bool { _, found := log.places[index]; return found }
	for s.first < s.end && !has(s.first) {
		s.first++
	}
	end := s.first
	for end < s.end && has(end) {
		end++
	}
	s.end = end
}

// readAround returns a segment, with zeros for the sectors that cannot be read.
func (l *segmentLog) readAround(segment uint32) ([]byte, error) {
	file, err := l.files.fs.Open(l.files.path(segment))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	contents := make([]byte, info.Size())
	if _, err := file.ReadAt(contents, 0); err != nil && !errors.Is(err, io.EOF) {
		for at := 0; at < len(contents); at += maxSector {
			_, _ = file.ReadAt(contents[at:min(at+maxSector, len(contents))], int64(at)) // the checksums judge it
		}
	}
	return contents, nil
}

// frameAt returns the frame that starts there, if its header and table are sound.
func frameAt(contents []byte, offset int, segment uint32) *frame {
	rest := contents[offset:]
	if len(rest) < frameHeaderSize || little.Uint32(rest[4+stampSize:]) != segment {
		return nil
	}
	header, ok := parseFrameHeader(rest, segment)
	if !ok || frameHeaderSize+int64(header.tableSize) > int64(len(rest)) {
		return nil
	}
	table := bytes.Clone(rest[frameHeaderSize:][:header.tableSize])
	records, ok := parseTable(table)
	if !ok || checksum(table) != header.tableSum {
		return nil
	}
	f := &frame{frameHeader: header, offset: int64(offset), records: records}
	f.locate()
	return f
}

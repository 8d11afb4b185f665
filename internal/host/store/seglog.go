package store

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

// segmentLog writes every share's log into one sequence of numbered files. A commit is one
// frame, one write and one sync, and the next starts only after it. So only the last
// frame can be torn, and a later one proves that an unreadable frame was once whole.
//
// Segments are freed oldest first. What a quiet log still needs from the oldest is
// copied forward once the segments hold more than two or three times what is needed.
type segmentLog struct {
	files segmentFiles

	// mu guards index and last, which only the committer changes, and only after a sync.
	mu    sync.Mutex
	index segmentIndex
	last  frame // without its records

	oldest, newest uint32   // as in the last frame
	head           vfs.File // the last of the segments in used
	used           []int64  // bytes of frames in each segment from oldest on
	headFrames     int64
	direct         direct
	// torn is set if opening found the remains of a frame after the last whole one, or missed that one's end mark.
	torn bool

	// Scratch space of the committer.
	staged map[uint64]record
	data   [][]byte
	table  []byte
	out    *bufio.Writer
}

func newSegmentLog(files *watchedFS, dir string, opts Options) *segmentLog {
	return &segmentLog{
		files:  segmentFiles{fs: files, dir: dir, fullSize: int64(opts.segmentSize)},
		index:  newSegmentIndex(),
		staged: map[uint64]record{},
	}
}

func createSegmentLog(files *watchedFS, dir string, opts Options, first stamp) (err error) {
	l := newSegmentLog(files, dir, opts)
	if l.head, err = l.files.build(1, 0, false); err != nil {
		return err
	}
	l.oldest, l.used = 1, []int64{0}
	_, err = l.commit(nil, first)
	return errors.Join(err, l.close())
}

func (l *segmentLog) headNumber() uint32 { return l.oldest + uint32(len(l.used)) - 1 }
func (l *segmentLog) headUsed() *int64   { return &l.used[len(l.used)-1] }

func (l *segmentLog) commit(ops []logOp, at stamp) (again bool, err error) {
	defer func() {
		clear(l.staged)
		clear(l.data)
		l.data = l.data[:0]
	}()
	f := frame{frameHeader: frameHeader{stamp: at, oldest: l.firstNeeded()}}
	// Copies go first, so that whatever the ops say of the same entries wins.
	if err := l.stageCopies(&f, ops); err != nil {
		return false, err
	}
	for _, op := range ops {
		if err := l.stage(&f, op); err != nil {
			return false, err
		}
	}
	if err := l.write(&f); err != nil {
		return false, err
	}
	l.adopt(&f)
	return l.firstNeeded() > l.oldest || l.wasteful(), nil
}

func (l *segmentLog) firstNeeded() uint32 {
	segment := l.oldest
	for segment < l.headNumber() && l.index.live[segment] == 0 {
		segment++
	}
	return segment
}

// A disk with ampleRoom times the log's size free can afford more waste.
const ampleRoom = 16

func (l *segmentLog) wasteful() bool {
	needed := l.used[l.firstNeeded()-l.oldest:]
	total := int64(0)
	for _, used := range needed {
		total += used
	}
	// A disk that is spent can afford less waste, but a copy must fit.
	free := l.files.fs.lastFree.Load()
	if free < spentRoom {
		return len(needed) > 1 && total > l.index.totalLive+l.index.totalLive/8+l.files.fullSize && 2*l.index.live[l.firstNeeded()] < int64(free)
	}
	// Busy logs that are trimmed in turn take twice their bytes as it is, and what is copied of them would soon have gone.
	allowed := 2 * l.index.totalLive
	if free >= tightRoom && free/ampleRoom >= uint64(total) {
		allowed += l.index.totalLive
	}
	return len(needed) > 1 && total > allowed+2*l.files.fullSize
}

// stageCopies moves entries out of the oldest needed segment: faster than ops bring
// new ones, in steps small enough to go unnoticed unless nobody is waiting.
func (l *segmentLog) stageCopies(f *frame, ops []logOp) error {
	if !l.wasteful() {
		return nil
	}
	incoming := 0
	for _, op := range ops {
		incoming += batchSize(op.batch)
	}
	budget := l.files.fullSize/64 + 2*int64(incoming)
	if incoming == 0 {
		budget = l.files.fullSize
	}
	f.records = l.index.pinning(f.oldest, budget)
	return l.aside(func() error {
		for _, r := range f.records {
			data, err := l.read(r.places)
			if l.data = append(l.data, data...); err != nil {
				return err
			}
		}
		return nil
	})
}

func (l *segmentLog) stage(f *frame, op logOp) (err error) {
	r, staged := l.staged[op.id]
	if log := l.index.logs[op.id]; !staged && log != nil {
		r = record{meta: log.meta, span: log.span}
	}
	if op.kind == opNothing || op.kind != opAppend && len(r.meta) == 0 {
		return nil
	}
	if r.span, err = r.span.after(op); err != nil {
		return err
	}
	if op.kind != opTrim {
		r.meta = op.batch.Meta
	}
	r.id, r.places = op.id, make([]place, len(op.batch.Entries))
	r.index = r.span.end - uint64(len(r.places))
	for i, entry := range op.batch.Entries {
		r.places[i] = place{term: entry.Term, kind: entry.Type, size: uint32(len(entry.Data)), sum: checksum(entry.Data)}
		l.data = append(l.data, entry.Data)
	}
	l.staged[op.id] = r
	f.records = append(f.records, r)
	return nil
}

// write completes the header of a staged frame, and makes the frame durable.
func (l *segmentLog) write(f *frame) error {
	l.table, f.marked = markNotice.append(l.table[:0]), true
	for _, r := range f.records {
		l.table = r.append(l.table)
	}
	size := int64(frameHeaderSize + len(l.table))
	for _, data := range l.data {
		size += int64(len(data))
	}
	if size > maxFrameSize-maxSector {
		return fmt.Errorf("a write of %d MiB is over the limit of %d", size>>20, maxFrameSize>>20)
	}
	if err := l.makeRoom(size); err != nil {
		return err
	}
	f.segment, f.offset = l.headNumber(), *l.headUsed()
	if f.newest = max(l.newest, f.segment); l.files.prepared() {
		f.newest = f.segment + 1
	}
	f.tableSize, f.tableSum = uint32(len(l.table)), checksum(l.table)
	pad := l.direct.paddingAfter(f.offset + size)
	f.dataSize, l.data = uint32(size+pad)-frameHeaderSize-f.tableSize, append(l.data, padding[:pad])
	f.locate()
	if err := l.persist(f); err != nil || f.offset > 0 || !l.last.marked {
		return err
	}
	return l.aside(func() error { return l.eraseMark(&l.last) })
}

// eraseMark removes the end mark that a frame in a new segment has not overwritten.
// If that frame were lost to zeros, the log would otherwise look as it did before it.
func (l *segmentLog) eraseMark(of *frame) error {
	file, err := l.files.fs.OpenReadWrite(l.files.path(of.segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(make([]byte, len(endMark(of.stamp))), of.offset+of.size())
	return errors.Join(err, file.SyncData(), file.Close())
}

// makeRoom turns to the next segment if this one is half used and the frame does not fit.
// A frame is never split: one that is too large makes its segment longer.
func (l *segmentLog) makeRoom(size int64) error {
	capacity, used := l.files.capacity(l.headNumber()), *l.headUsed()
	if used+size <= capacity || used <= capacity/2 {
		return nil
	}
	return l.aside(l.turnSegment)
}

func (l *segmentLog) turnSegment() error {
	l.prepareNext()
	next, err := l.files.take()
	if err != nil {
		return err
	}
	err = l.head.Close()
	l.head, l.used, l.headFrames = next, append(l.used, 0), 0
	return err
}

func (l *segmentLog) prepareNext() {
	l.files.prepare(l.headNumber()+1, *l.headUsed() > bulkFrame*l.headFrames)
}

// adopt acts on a frame that is durable.
func (l *segmentLog) adopt(f *frame) {
	l.mu.Lock()
	for _, r := range f.records {
		l.index.apply(r, f.segment)
	}
	l.last = f.withoutRecords()
	l.mu.Unlock()
	if l.newest = f.newest; l.oldest < f.oldest {
		l.direct.task.Aside(func() {
			for ; l.oldest < f.oldest; l.oldest, l.used = l.oldest+1, l.used[1:] {
				l.files.retire(l.oldest, len(l.used)-1)
			}
		})
	}
	if len(l.files.spares) > 0 && l.files.fs.lastFree.Load() < tightRoom {
		l.direct.task.Aside(func() { l.files.shed(0) })
	}
	l.headFrames++
	if *l.headUsed() += f.size(); *l.headUsed() > l.files.capacity(f.segment)/2 && l.files.next == nil {
		l.direct.task.Aside(l.prepareNext)
	}
	if *l.headUsed() > l.files.capacity(f.segment)/4*3 {
		l.files.hurried.Store(true)
	}
}

func (l *segmentLog) has(id uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.index.logs[id] != nil
}

func (l *segmentLog) ids() []uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Sorted(maps.Keys(l.index.logs))
}

func (l *segmentLog) load(id uint64) (meta []byte, extents []disk.Extent, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if log := l.index.logs[id]; log != nil {
		meta, extents = bytes.Clone(log.meta), log.extents()
	}
	return meta, extents, nil
}

func (l *segmentLog) entries(id, lo, hi uint64, maxBytes int) ([]disk.Entry, error) {
	l.files.reading.RLock()
	defer l.files.reading.RUnlock()
	l.mu.Lock()
	places, err := l.index.find(id, lo, hi, maxBytes)
	l.mu.Unlock()
	if err != nil {
		return nil, err
	}
	data, err := l.read(places)
	if err != nil {
		return nil, err
	}
	entries := make([]disk.Entry, len(places))
	for i, p := range places {
		entries[i] = disk.Entry{Index: lo + uint64(i), Term: p.term, Type: p.kind, Data: data[i]}
	}
	return entries, nil
}

// read returns the checked data of each place.
func (l *segmentLog) read(places []place) (data [][]byte, err error) {
	for len(data) < len(places) {
		segment := places[len(data)].segment
		err := l.files.inspect(segment, func(file io.ReaderAt, _ int64) error {
			for len(data) < len(places) && places[len(data)].segment == segment {
				p := places[len(data)]
				contents := make([]byte, p.size)
				if n, err := file.ReadAt(contents, int64(p.offset)); n < len(contents) {
					return err
				}
				if checksum(contents) != p.sum {
					return fmt.Errorf("the entry at byte %d fails its checksum", p.offset)
				}
				data = append(data, contents)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return data, nil
}

func (l *segmentLog) close() error {
	if l.files.close(); l.direct.writer != nil {
		l.direct.writer.release()
	}
	return l.head.Close()
}

package store

import (
	"bufio"
	"encoding/binary"
	"hash/crc32"
	"io"
	"math"
)

// A frame is one commit of the segment log: a header, a table of records, and the data of
// the records' entries. The header has the table's checksum and the table has each entry's,
// so every byte is summed once, and an entry can be checked without reading its frame.
// Padding to the end of a sector may follow. It counts as data, and has no checksum.
const (
	frameHeaderSize  = 4 + stampSize + 6*4
	recordHeaderSize = 4*8 + 2*4
	placeSize        = 8 + 2*4 + 1
	// maxFrameSize keeps every offset within 32 bits.
	maxFrameSize = 1 << 30
)

var little = binary.LittleEndian

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

type frameHeader struct {
	stamp stamp
	// segment tells this frame from those of a recycled file's earlier life.
	segment uint32
	// oldest and newest are the segments that must exist.
	oldest, newest                uint32
	tableSize, dataSize, tableSum uint32
}

func (h frameHeader) size() int64 { return frameHeaderSize + int64(h.tableSize) + int64(h.dataSize) }

func (h frameHeader) append(to []byte) []byte {
	start := len(to)
	to = h.stamp.append(little.AppendUint32(to, 0))
	for _, field := range [...]uint32{h.segment, h.oldest, h.newest, h.tableSize, h.dataSize, h.tableSum} {
		to = little.AppendUint32(to, field)
	}
	little.PutUint32(to[start:], checksum(to[start+4:]))
	return to
}

func parseFrameHeader(from []byte, segment uint32) (h frameHeader, ok bool) {
	if len(from) < frameHeaderSize || little.Uint32(from) != checksum(from[4:frameHeaderSize]) {
		return h, false
	}
	h.stamp = parseStamp(from[4:])
	for i, field := range [...]*uint32{&h.segment, &h.oldest, &h.newest, &h.tableSize, &h.dataSize, &h.tableSum} {
		*field = little.Uint32(from[4+stampSize+4*i:])
	}
	return h, h.segment == segment && h.size() <= maxFrameSize
}

// endMark follows a frame in the same write, and the next frame takes its place. Recycled segments
// are full of old bytes, so without it a frame that has lost its header would look like the end of a sound log.
func endMark(last stamp) (mark [8]byte) {
	little.PutUint64(mark[:], ^(last.Store + last.Log))
	return mark
}

// markNotice is the first record of a frame that has an end mark.
var markNotice = record{id: math.MaxUint64, index: math.MaxUint64}

func (r record) isMarkNotice() bool { return r.id == markNotice.id && r.index == markNotice.index }

// record states all of one log's metadata and span, and holds some of its entries. A log is
// its newest record, with the newest copy of each entry in the span. So appending, trimming,
// overwriting, dropping (no metadata) and moving entries to a newer segment are all alike.
type record struct {
	id     uint64
	meta   []byte
	span   span
	index  uint64 // of places[0]
	places []place
}

// place describes a stored entry. Its segment and offset follow from where its frame is.
type place struct {
	term                       uint64
	segment, offset, size, sum uint32
	kind                       uint8
}

func (r record) append(to []byte) []byte {
	for _, field := range [...]uint64{r.id, r.span.first, r.span.end, r.index} {
		to = little.AppendUint64(to, field)
	}
	to = little.AppendUint32(to, uint32(len(r.meta)))
	to = little.AppendUint32(to, uint32(len(r.places)))
	to = append(to, r.meta...)
	for _, p := range r.places {
		to = little.AppendUint64(to, p.term)
		to = little.AppendUint32(to, p.size)
		to = append(little.AppendUint32(to, p.sum), p.kind)
	}
	return to
}

// parseTable returns records whose metadata points into table.
func parseTable(table []byte) (records []record, ok bool) {
	for len(table) >= recordHeaderSize {
		r := record{
			id:    little.Uint64(table),
			span:  span{little.Uint64(table[8:]), little.Uint64(table[16:])},
			index: little.Uint64(table[24:]),
		}
		metaSize, count := int64(little.Uint32(table[32:])), int64(little.Uint32(table[36:]))
		if table = table[recordHeaderSize:]; metaSize+count*placeSize > int64(len(table)) || r.span.first > r.span.end {
			return nil, false
		}
		r.meta, table = table[:metaSize], table[metaSize:]
		r.places = make([]place, count)
		for i := range r.places {
			r.places[i] = place{term: little.Uint64(table), size: little.Uint32(table[8:]), sum: little.Uint32(table[12:]), kind: table[16]}
			table = table[placeSize:]
		}
		records = append(records, r)
	}
	return records, len(table) == 0
}

type frame struct {
	frameHeader
	offset  int64
	records []record
	// marked says that an end mark was written with it, as it is from version 5.
	marked bool
}

func (f *frame) withoutRecords() frame {
	return frame{frameHeader: f.frameHeader, offset: f.offset, marked: f.marked}
}

// locate fills in the segment and offset of each entry.
func (f *frame) locate() {
	offset := uint32(f.offset) + frameHeaderSize + f.tableSize
	for _, r := range f.records {
		for i := range r.places {
			r.places[i].segment, r.places[i].offset = f.segment, offset
			offset += r.places[i].size
		}
	}
}

// readFrames visits the whole frames at the start of a segment of the given length.
func readFrames(file io.ReaderAt, length int64, segment uint32, visit func(*frame) error) error {
	in := bufio.NewReaderSize(io.NewSectionReader(file, 0, length), 64<<10)
	for offset := int64(0); ; {
		f, err := readFrame(in, length-offset, segment)
		if f == nil {
			return err
		}
		f.offset = offset
		f.locate()
		if err := visit(f); err != nil {
			return err
		}
		offset += f.size()
	}
}

// readFrame returns nil if no whole frame starts the next left bytes.
func readFrame(in *bufio.Reader, left int64, segment uint32) (*frame, error) {
	if left < frameHeaderSize {
		return nil, nil
	}
	var start [frameHeaderSize]byte
	if _, err := io.ReadFull(in, start[:]); err != nil {
		return nil, err
	}
	header, ok := parseFrameHeader(start[:], segment)
	if !ok || header.size() > left {
		return nil, nil
	}
	table := make([]byte, header.tableSize)
	if _, err := io.ReadFull(in, table); err != nil || checksum(table) != header.tableSum {
		return nil, err
	}
	records, ok := parseTable(table)
	if !ok {
		return nil, nil
	}
	data := header.dataSize
	for _, r := range records {
		for _, p := range r.places {
			if p.size > data {
				return nil, nil
			}
			if sum, err := sumNext(in, int(p.size)); err != nil || sum != p.sum {
				return nil, err
			}
			data -= p.size
		}
	}
	if data >= maxSector {
		return nil, nil
	}
	if _, err := in.Discard(int(data)); err != nil {
		return nil, err
	}
	return &frame{frameHeader: header, records: records, marked: len(records) > 0 && records[0].isMarkNotice()}, nil
}

// sumNext consumes size bytes without holding them all.
func sumNext(in *bufio.Reader, size int) (sum uint32, err error) {
	for size > 0 && err == nil {
		var piece []byte
		piece, err = in.Peek(min(size, in.Size()))
		sum = crc32.Update(sum, castagnoli, piece)
		size -= len(piece)
		_, _ = in.Discard(len(piece))
	}
	return sum, err
}

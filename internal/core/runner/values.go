package runner

import (
	"bytes"
	"slices"
	"sort"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// values holds a stretch of a stream. They stay encoded until a call needs them, so they take no
// more memory than their credit says. Only those that calls made in this round are not encoded.
type values struct {
	// The chunks follow the value numbered base, and made follows them.
	base, sealed uint64
	made         []item
	chunks       []record.Chunk
	bytes        int
	runs         record.Runs
	// The last borrowed chunks are in memory that lasts only for this round.
	borrowed  int
	valueType *component.Type
}

// item is one value, as a row or else decoded.
type item struct {
	row   []byte
	value component.Value
	size  int
}

func (i *item) encoded(t *component.Type) []byte {
	if i.row != nil {
		return i.row
	}
	return t.Append(nil, i.value)
}

// items reads values in order. Its user knows how many there are.
type items struct {
	rows, after []byte
	chunks      []record.Chunk
	made        []item
}

// peek gives the next value's row and size. If it has no row, it is the first of made.
func (it *items) peek() (row []byte, size int) {
	for len(it.rows) == 0 && len(it.chunks) > 0 {
		it.rows, it.chunks = it.chunks[0].Values, it.chunks[1:]
	}
	if len(it.rows) == 0 {
		return nil, it.made[0].size
	}
	row, it.after = wire.Cut(it.rows)
	return row, len(row)
}

// skip passes the value that peek gave.
func (it *items) skip() {
	if len(it.rows) > 0 {
		it.rows = it.after
	} else {
		it.made = it.made[1:]
	}
}

func (it *items) next() item {
	var next item
	if next.row, next.size = it.peek(); next.row == nil {
		next = it.made[0]
	}
	it.skip()
	return next
}

func (v *values) last() uint64 { return v.sealed + uint64(len(v.made)) }

// startAfter moves an empty stretch.
func (v *values) startAfter(seq uint64) { v.base, v.sealed = seq, seq }

func (v *values) after(seq uint64) items {
	if seq >= v.sealed {
		return items{made: v.made[seq-v.sealed:]}
	}
	chunks := v.chunks[sort.Search(len(v.chunks), func(i int) bool { return v.chunks[i].Last() > seq }):]
	return items{rows: chunks[0].From(seq + 1).Values, chunks: chunks[1:], made: v.made}
}

// add takes count rows. Nothing may be in made.
func (v *values) add(rows []byte, count int) {
	v.chunks = append(v.chunks, record.Chunk{First: v.sealed + 1, Count: count, Values: rows})
	v.sealed, v.bytes = v.sealed+uint64(count), v.bytes+len(rows)
}

// seal encodes the values that were made after seq, at the end of buffer. If there are others, it
// drops them, with all that is before them.
func (v *values) seal(seq uint64, buffer []byte) []byte {
	made := v.made
	if seq > v.sealed {
		made = made[seq-v.sealed:]
		v.dropThrough(v.sealed)
		v.startAfter(seq)
	}
	start := len(buffer)
	for i := range made {
		buffer = v.valueType.AppendRow(buffer, made[i].value)
	}
	if len(made) > 0 {
		v.add(buffer[start:len(buffer):len(buffer)], len(made))
		v.borrowed++
	}
	clear(v.made)
	v.made = v.made[:0]
	return buffer
}

// skip passes over values that nobody needs, nor any before them.
func (v *values) skip(count uint64) {
	last := v.last()
	if v.base < last {
		v.seal(last, nil)
		v.dropThrough(last)
	}
	v.startAfter(last + count)
}

// dropThrough forgets the encoded values up to seq, and returns their bytes.
func (v *values) dropThrough(seq uint64) (freed int) {
	n := 0
	for ; n < len(v.chunks) && v.chunks[n].Last() <= seq; n++ {
		freed += len(v.chunks[n].Values)
	}
	if 2*n >= len(v.chunks) {
		v.chunks = slices.Delete(v.chunks, 0, n)
	} else {
		clear(v.chunks[:n])
		v.chunks = v.chunks[n:]
	}
	if len(v.chunks) > 0 {
		rest := v.chunks[0].From(seq + 1)
		freed += len(v.chunks[0].Values) - len(rest.Values)
		v.chunks[0] = rest
	}
	v.runs.DropBefore(seq + 1)
	v.base, v.bytes, v.borrowed = max(v.base, seq), v.bytes-freed, min(v.borrowed, len(v.chunks))
	return freed
}

// keep copies the chunks that would not outlast the round.
func (v *values) keep() {
	for ; v.borrowed > 0; v.borrowed-- {
		chunk := &v.chunks[len(v.chunks)-v.borrowed]
		chunk.Values = bytes.Clone(chunk.Values)
	}
}

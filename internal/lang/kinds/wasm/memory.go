package wasm

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tetratelabs/wazero/experimental"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// keptMemoryBytes is the most that is kept for the next call.
const keptMemoryBytes = 16 << 20

// memory is a guest's. Its room serves one call after another, and is wiped as each call grows into it.
type memory struct{ bytes []byte }

// Allocate implements experimental.MemoryAllocator.
func (m *memory) Allocate(_, _ uint64) experimental.LinearMemory {
	m.bytes = m.bytes[:0]
	return m
}

// Reallocate implements experimental.LinearMemory.
func (m *memory) Reallocate(size uint64) []byte {
	m.bytes = append(m.bytes, make([]byte, size-uint64(len(m.bytes)))...)
	return slices.Clip(m.bytes)
}

// Free implements experimental.LinearMemory.
func (*memory) Free() {}

const (
	// A module with this section can name its segments of data.
	dataCountSection = 12
	opConstant       = 0x41
)

// joinData makes one segment of those that lie close together. Go's linker leaves out each run of zeros,
// and wazero then takes milliseconds to copy tens of thousands of pieces. Any unusual section stays as it is.
func joinData(section []byte) []byte {
	type segment struct {
		place, data []byte
		start       int
	}
	var pieces, joined []segment
	in := wire.NewReader(section)
	for range in.Count() {
		place, active := bytes.CutPrefix(in.Rest(), []byte{0, opConstant})
		start, length := binary.Uvarint(place)
		const sign = 0x40
		if !active || length <= 0 || length >= len(place) || place[length] != opEnd || place[length-1]&sign != 0 || start >= maxMiB<<20 {
			return section
		}
		in = wire.NewReader(place[length+1:])
		pieces = append(pieces, segment{place[:length+1], slices.Clip(in.Bytes()), int(start)})
	}
	if in.Err() != nil || in.More() {
		return section
	}
	slices.SortFunc(pieces, func(a, b segment) int { return a.start - b.start })
	const widestGap = 1 << 10
	zeros := len(section) // It at most doubles.
	for _, next := range pieces {
		if len(joined) > 0 {
			last := &joined[len(joined)-1]
			if gap := next.start - last.start - len(last.data); gap < 0 { // The order of those that overlap matters.
				return section
			} else if gap <= min(zeros, widestGap) {
				last.data, zeros = append(append(last.data, make([]byte, gap)...), next.data...), zeros-gap
				continue
			}
		}
		joined = append(joined, next)
	}
	out := wire.AppendUints(nil, uint64(len(joined)))
	for _, s := range joined {
		out = wire.AppendBytes(append(append(out, 0, opConstant), s.place...), s.data)
	}
	return out
}

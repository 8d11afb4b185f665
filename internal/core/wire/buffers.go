package wire

import (
	"math/bits"
	"slices"
	"sync"
)

// Buffers from LeastKeptBytes to keptBytes are worth keeping.
const LeastKeptBytes, keptBytes = 4 << 10, 1 << 20

// A whole process shares its scratch buffers. The few that are in use stay in the processor's
// cache, and a thousand quiet connections hold none. Boxes are reused so that nothing is allocated.
var buffers, boxes sync.Pool

// Large buffers are kept by size, or a flood would keep borrowing small ones and growing them. Each
// holds a byte less than a power of two, which no buffer that append has grown does.
const leastLargeBits, mostLargeBits = 17, 22

var large [mostLargeBits + 1]sync.Pool

// Borrow returns an empty buffer.
func Borrow() []byte { return take(&buffers, LeastKeptBytes) }

// Grow makes room for n more bytes in a borrowed buffer, and may give that back for another.
func Grow(buffer []byte, n int) []byte {
	need := len(buffer) + n
	if class := bits.Len(uint(need)); need > cap(buffer) && class >= leastLargeBits && class <= mostLargeBits {
		grown := append(take(&large[class], 1<<class-1), buffer...)
		GiveBack(buffer)
		return grown
	}
	return slices.Grow(buffer, n)
}

func take(pool *sync.Pool, size int) []byte {
	box, _ := pool.Get().(*[]byte)
	if box == nil {
		return make([]byte, 0, size)
	}
	buffer := *box
	*box = nil
	boxes.Put(box)
	return buffer
}

// GiveBack takes a buffer that nothing refers to any more.
func GiveBack(buffer []byte) {
	Spoil(buffer)
	pool := &buffers
	if class := bits.Len(uint(cap(buffer))); cap(buffer) == 1<<class-1 && class >= leastLargeBits && class <= mostLargeBits {
		pool = &large[class]
	} else if cap(buffer) < LeastKeptBytes || cap(buffer) > keptBytes {
		return
	}
	box, _ := boxes.Get().(*[]byte)
	if box == nil {
		box = new([]byte)
	}
	*box = buffer[:0]
	pool.Put(box)
}

// Keep returns a copy of b at the end of a buffer. If that is full another takes its place, so that earlier copies stay where they are.
func Keep(buffer *[]byte, b []byte) []byte {
	if len(b) > cap(*buffer)-len(*buffer) {
		*buffer = make([]byte, 0, 2*max(cap(*buffer), len(b)))
	}
	*buffer = append(*buffer, b...)
	return slices.Clip((*buffer)[len(*buffer)-len(b):])
}

// Tighten exchanges a buffer that has much room to spare for a copy of the right size, and gives it back.
func Tighten(buffer []byte) []byte {
	if cap(buffer) < LeastKeptBytes || cap(buffer) <= len(buffer)+len(buffer)/8 {
		return buffer
	}
	defer GiveBack(buffer)
	return slices.Clone(buffer)
}

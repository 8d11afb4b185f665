package ledger

import "github.com/hearthnet/bodyline/internal/core/blob"

// sharedBytes is what a large value counts for in each further stream. That is generous for its use, whose number it bounds.
const sharedBytes = 16 << 10

// largeValue is a blob, and the bytes that a Ref to it stands for.
type largeValue struct {
	id    blob.ID
	bytes int
}

// sharing finds the large values that wait in several streams, whose blobs are stored once. A value that is repeated within a stream counts each time.
type sharing struct {
	// repeats counts a value in a stream, and streams those that have it at least so often.
	repeats map[inStock]int
	streams map[repeated]int
	// saved is how much less they take than the streams' own sums.
	saved int64
}

type inStock struct {
	largeValue
	*stock
}

type repeated struct {
	largeValue
	times int
}

func (s *sharing) add(in *stock, v largeValue) {
	if s.repeats == nil {
		s.repeats, s.streams = map[inStock]int{}, map[repeated]int{}
	}
	if adjust(s.streams, repeated{v, adjust(s.repeats, inStock{v, in}, 1)}, 1) > 1 {
		s.saved += int64(max(v.bytes-sharedBytes, 0))
	}
}

func (s *sharing) remove(in *stock, v largeValue) {
	if adjust(s.streams, repeated{v, adjust(s.repeats, inStock{v, in}, -1) + 1}, -1) > 0 {
		s.saved -= int64(max(v.bytes-sharedBytes, 0))
	}
}

// adjust returns a count after a change, and forgets one that is 0.
func adjust[K comparable](counts map[K]int, key K, by int) int {
	if counts[key] += by; counts[key] == 0 {
		delete(counts, key)
	}
	return counts[key]
}

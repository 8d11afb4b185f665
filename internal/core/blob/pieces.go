package blob

import (
	"bytes"
	"iter"
	"math/bits"
)

// pieces is a set of a blob's pieces, by number. Nil is empty.
type pieces []byte

func allPieces(count int) (p pieces) {
	p = bytes.Repeat([]byte{0xff}, count/8)
	p.add(span{count / 8 * 8, count})
	return p
}

// span is the pieces from first up to but excluding end.
type span struct{ first, end int }

func (p pieces) has(i int) bool { return i/8 < len(p) && p[i/8]&(1<<(i%8)) != 0 }

func (p pieces) covers(s span) bool {
	for i := s.first; i < s.end; i++ {
		if !p.has(i) {
			return false
		}
	}
	return true
}

// exceeds reports whether the set has a piece that another lacks.
func (p pieces) exceeds(other pieces) bool {
	for i, b := range p {
		if b != 0 && (i >= len(other) || b&^other[i] != 0) {
			return true
		}
	}
	return false
}

func (p pieces) count() (n int) {
	for _, b := range p {
		n += bits.OnesCount8(b)
	}
	return n
}

func (p *pieces) grow(size int) { *p = append(*p, make([]byte, max(size-len(*p), 0))...) }

func (p *pieces) add(s span) {
	p.grow((s.end + 7) / 8)
	for i := s.first; i < s.end; i++ {
		(*p)[i/8] |= 1 << (i % 8)
	}
}

func (p *pieces) addAll(other pieces) {
	p.grow(len(other))
	for i, b := range other {
		(*p)[i] |= b
	}
}

// without returns a new set, which is nil if it is empty.
func (p pieces) without(other pieces) (rest pieces) {
	for i, b := range p {
		if i < len(other) {
			b &^= other[i]
		}
		if b != 0 {
			rest.grow(len(p))
			rest[i] = b
		}
	}
	return rest
}

// spans yields the longest stretches in the set, in order.
func (p pieces) spans() iter.Seq[span] {
	return func(yield func(span) bool) {
		for i := 0; i < 8*len(p); i++ {
			if s := p.spanAt(i, 8*len(p)); s.end > i {
				if i = s.end; !yield(s) {
					return
				}
			}
		}
	}
}

func (p pieces) spanAt(first, most int) span {
	s := span{first, first}
	for s.end-first < most && p.has(s.end) {
		s.end++
	}
	return s
}

// pick returns a stretch of at most so many from a set that is not empty. It goes on from a piece if it
// can, and otherwise from the middle of the longest stretch, whose start another member may be working on.
func (p pieces) pick(from, most int) span {
	if !p.has(from) {
		var longest span
		for s := range p.spans() {
			if s.end-s.first > longest.end-longest.first {
				longest = s
			}
		}
		from = max(longest.first, min((longest.first+longest.end)/2, longest.end-most))
	}
	return p.spanAt(from, most)
}

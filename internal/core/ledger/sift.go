package ledger

import (
	"bytes"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/prefetch"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// sifter finds the last value of each key of one folder after another. A busy state has each key written hundreds of
// times between checkpoints. Taking all of a folder's writes together finds its few keys in the processor's cache.
type sifter struct {
	pairs []Pair
	// index is open addressing.
	index []sifted
}

type sifted struct {
	word uint64
	// place is that in pairs, plus one, and 0 if the entry is free.
	length, place int32
}

// sift returns the keys of some runs of writes, in order of first appearance. They are valid until the next call.
func (s *sifter) sift(runs [][]byte) []Pair {
	s.pairs = s.pairs[:0]
	s.reindex()
	for _, writes := range runs {
		prefetch.Slice(writes)
		for r := wire.NewReader(writes); r.More(); {
			key, value := r.Pair()
			if entry := s.find(key); entry.place != 0 {
				s.pairs[entry.place-1].Value = value
			} else if s.pairs = append(s.pairs, Pair{key, value}); 2*len(s.pairs) > len(s.index) {
				s.reindex()
			} else {
				entry.place = int32(len(s.pairs))
			}
		}
	}
	return s.pairs
}

// find returns a key's entry, which has no place if it is new.
func (s *sifter) find(key []byte) *sifted {
	word := wire.KeyWord(wire.View(key))
	for at := wire.HashWord(word); ; at++ {
		entry := &s.index[at&uint32(len(s.index)-1)]
		if entry.place == 0 {
			entry.word, entry.length = word, int32(len(key))
			return entry
		}
		if entry.word == word && int(entry.length) == len(key) && (len(key) <= wire.WordBytes || bytes.Equal(s.pairs[entry.place-1].Key, key)) {
			return entry
		}
	}
}

func (s *sifter) reindex() {
	size := 64
	for size < 4*len(s.pairs) {
		size *= 2
	}
	s.index = append(s.index[:0], make([]sifted, size)...)
	for i := range s.pairs {
		s.find(s.pairs[i].Key).place = int32(i + 1)
	}
}

// mergePage returns a page's data after some runs of writes, or nil if that is empty.
func (s *sifter) mergePage(old []byte, runs [][]byte) []byte {
	known := 0
	for range record.EachWrite(old) {
		known++
	}
	pairs := s.sift(append([][]byte{old}, runs...))
	known = min(known, len(pairs))
	return joinPage(pairs[:known], pairs[known:], len(old))
}

// joinPage leaves out the pairs without a value. Only those that were added need sorting, and in a settled state they are few.
func joinPage(sorted, added []Pair, likelyBytes int) []byte {
	slices.SortFunc(added, func(a, b Pair) int { return bytes.Compare(a.Key, b.Key) })
	data := make([]byte, 0, likelyBytes+likelyBytes/16)
	for len(sorted)+len(added) > 0 {
		from := &sorted
		if len(sorted) == 0 || len(added) > 0 && bytes.Compare(added[0].Key, sorted[0].Key) < 0 {
			from = &added
		}
		if next := (*from)[0]; len(next.Value) > 0 {
			data = record.AppendWrite(data, next.Key, next.Value)
		}
		*from = (*from)[1:]
	}
	if len(data) == 0 {
		return nil
	}
	return data
}

package ledger

import (
	"bytes"
	"math"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/prefetch"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

const (
	// The table is sparse, since a key that is not in its first place costs as much as several that are.
	leastTable, leastSpread = 64, 4
	// A run is fetched while the runsAhead before it are sifted.
	runsAhead = 4
)

// sifter finds the last value of each key of one folder after another. A busy state has each key written hundreds of
// times between checkpoints. Taking all of a folder's writes together finds its few keys in the processor's cache.
type sifter struct {
	pairs []Pair
	// table is open addressing.
	table []sifted
}

type sifted struct {
	word uint64
	// place is that in pairs, plus one, and 0 if the entry is free.
	length, place int32
}

// index puts each key's last value into a map. A write costs far more there, so many runs are sifted first.
func (s *sifter) index(keys map[string][]byte, runs [][]byte) {
	// A table for siftedKeys stays in the processor's cache.
	const siftedRuns, siftedKeys = 8, 4096
	for len(runs) >= siftedRuns {
		var pairs []Pair
		pairs, runs = s.sift(runs, siftedKeys)
		for _, pair := range pairs {
			keys[wire.View(pair.Key)] = pair.Value
		}
	}
	for _, writes := range runs {
		for key, value := range record.EachWrite(writes) {
			keys[wire.View(key)] = value
		}
	}
}

// sift returns the keys of some runs of writes, in order of first appearance. They are valid until the next call.
// It takes no further run once it has most keys, and returns those that are left.
func (s *sifter) sift(runs [][]byte, most int) (pairs []Pair, rest [][]byte) {
	// One folder is much like the last, so the table starts at the size that that needed.
	s.resize()
	s.pairs = s.pairs[:0]
	for ; len(runs) > 0 && len(s.pairs) < most; runs = runs[1:] {
		if len(runs) > runsAhead {
			prefetch.Slice(runs[runsAhead])
		}
		for writes := runs[0]; len(writes) > 0; {
			writes = s.addKnown(writes)
			if r := wire.NewReader(writes); r.More() {
				s.add(r.Pair())
				writes = r.Rest()
			}
		}
	}
	return s.pairs, runs
}

// addKnown takes the leading writes whose keys are short and have been seen before, which is nearly all.
func (s *sifter) addKnown(writes []byte) (rest []byte) {
	for table := s.table; ; {
		word, middle, end := wire.FirstPair(writes)
		if end == 0 {
			return writes
		}
		entry := &table[wire.HashWord(word)&uint32(len(table)-1)]
		if entry.word != word || int(entry.length) != middle-2 || entry.place == 0 {
			return writes
		}
		s.pairs[entry.place-1].Value, writes = writes[middle:end:end], writes[end:]
	}
}

func (s *sifter) add(key, value []byte) {
	if entry := s.find(key); entry.place != 0 {
		s.pairs[entry.place-1].Value = value
	} else if s.pairs = append(s.pairs, Pair{key, value}); leastSpread*len(s.pairs) > len(s.table) {
		s.reindex()
	} else {
		entry.place = int32(len(s.pairs))
	}
}

// find returns a key's entry, which has no place if it is new.
func (s *sifter) find(key []byte) *sifted {
	word := wire.KeyWord(wire.View(key))
	for at := wire.HashWord(word); ; at++ {
		entry := &s.table[at&uint32(len(s.table)-1)]
		if entry.place == 0 {
			entry.word, entry.length = word, int32(len(key))
			return entry
		}
		if entry.word == word && int(entry.length) == len(key) && (len(key) <= wire.WordBytes || bytes.Equal(s.pairs[entry.place-1].Key, key)) {
			return entry
		}
	}
}

// resize empties the table, and gives it room for twice the pairs.
func (s *sifter) resize() {
	size := leastTable
	for size < 2*leastSpread*len(s.pairs) {
		size *= 2
	}
	s.table = append(s.table[:0], make([]sifted, size)...)
}

func (s *sifter) reindex() {
	s.resize()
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
	pairs, _ := s.sift(append([][]byte{old}, runs...), math.MaxInt)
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

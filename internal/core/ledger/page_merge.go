package ledger

import (
	"bytes"
	"hash/maphash"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/prefetch"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// pageMerger brings pages up to date, one after another. A busy state has each key written hundreds of times
// between checkpoints. Taking all the writes of one page together finds its few keys in the processor's cache.
type pageMerger struct {
	// pairs has the old page's, in order, and then the new keys as they came.
	pairs []Pair
	// index is open addressing. An entry is a position in pairs, plus one.
	index []int32
}

// The seed decides only where a key is in an index.
var mergeSeed = maphash.MakeSeed()

// merge returns a page's data after some runs of writes, or nil if that is empty.
func (m *pageMerger) merge(old []byte, runs [][]byte) []byte {
	m.pairs = m.pairs[:0]
	for key, value := range record.EachWrite(old) {
		m.pairs = append(m.pairs, Pair{key, value})
	}
	known := len(m.pairs)
	m.reindex()
	for _, writes := range runs {
		prefetch.Slice(writes)
		for key, value := range record.EachWrite(writes) {
			if entry := m.find(key); *entry != 0 {
				m.pairs[*entry-1].Value = value
			} else if m.pairs = append(m.pairs, Pair{key, value}); 4*len(m.pairs) > len(m.index) {
				m.reindex()
			} else {
				*entry = int32(len(m.pairs))
			}
		}
	}
	return joinPage(m.pairs[:known], m.pairs[known:], len(old))
}

// find returns a key's entry, or the free one that it would have.
func (m *pageMerger) find(key []byte) *int32 {
	for at := maphash.Bytes(mergeSeed, key); ; at++ {
		if entry := &m.index[at&uint64(len(m.index)-1)]; *entry == 0 || bytes.Equal(m.pairs[*entry-1].Key, key) {
			return entry
		}
	}
}

func (m *pageMerger) reindex() {
	size := 64
	for size < 8*len(m.pairs) {
		size *= 2
	}
	m.index = append(m.index[:0], make([]int32, size)...)
	for i := range m.pairs {
		*m.find(m.pairs[i].Key) = int32(i + 1)
	}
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

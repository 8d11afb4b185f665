package ledger

import (
	"slices"
	"sort"

	"github.com/hearthnet/bodyline/internal/core/record"
)

// chunks holds some of a stream's values in memory, in order.
type chunks struct {
	list  []record.Chunk
	bytes int
}

func (c *chunks) add(chunk record.Chunk) {
	c.list = append(c.list, chunk)
	c.bytes += chunk.Size()
}

// from returns the chunks that hold seq or later values.
func (c *chunks) from(seq uint64) []record.Chunk {
	return c.list[sort.Search(len(c.list), func(i int) bool { return c.list[i].Last() >= seq }):]
}

// reaches reports whether the chunks go back to a value.
func (c *chunks) reaches(seq uint64) bool { return len(c.list) > 0 && c.list[0].First <= seq }

func sizeOf(list []record.Chunk) (bytes int64) {
	for i := range list {
		bytes += int64(list[i].Size())
	}
	return bytes
}

func (c *chunks) read(seq uint64, maxBytes int, into []record.Chunk) []record.Chunk {
	for _, chunk := range c.from(seq) {
		if maxBytes <= 0 {
			break
		}
		chunk = chunk.From(seq)
		into = append(into, chunk)
		maxBytes -= len(chunk.Values)
	}
	return into
}

// dropThrough drops the chunks that end by seq, oldest first, while more than spare bytes are held.
func (c *chunks) dropThrough(seq uint64, spare int) {
	n := 0
	for ; n < len(c.list) && c.list[n].Last() <= seq && c.bytes > spare; n++ {
		c.bytes -= c.list[n].Size()
	}
	if 2*n >= len(c.list) {
		c.list = slices.Delete(c.list, 0, n)
	} else {
		clear(c.list[:n])
		c.list = c.list[n:]
	}
}

package ledger

import (
	"slices"
	"sort"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Chunk is consecutive values of one stream, from one record.
type Chunk struct {
	First uint64
	Count int
	// Epoch and Member say whose step wrote the values, at Time, in Unix nanoseconds.
	Epoch  uint64
	Member MemberID
	Time   int64
	// Values holds Count values, each appended with wire.AppendBytes, or one blob.Ref for them all.
	Values []byte
	// Origins holds runs, of which the first passed values are gone. It may go on past the chunk's end.
	Origins []byte
	passed  int
}

// size is what a chunk counts for in a backlog.
func (c Chunk) size() int { return len(c.Values) + len(c.Origins) }

// Last is the sequence number of the chunk's last value.
func (c Chunk) Last() uint64 { return c.First + uint64(c.Count) - 1 }

// From returns the chunk without the values before seq.
func (c Chunk) From(seq uint64) Chunk {
	if seq > c.First {
		skip := int(min(seq-c.First, uint64(c.Count)))
		c.First, c.Count = c.First+uint64(skip), c.Count-skip
		c.passOrigins(skip)
		if ref, ok := blob.First(c.Values); ok && c.Count > 0 {
			ref.Skip, ref.Run = ref.Skip+skip, c.Count
			c.Values = ref.AppendField(nil)
		} else {
			c.Values = wire.Skip(c.Values, skip)
		}
	}
	return c
}

// Named reports whether the chunk's values are in a blob.
func (c Chunk) Named() bool {
	_, ok := blob.First(c.Values)
	return ok
}

// AppendHeader encodes all that comes before the chunk's Values.
func (c Chunk) AppendHeader(dst []byte) []byte {
	if len(c.Origins) > 0 { // after a zero, which is no value's number
		dst = wire.AppendBytes(wire.AppendUints(dst, 0, uint64(c.passed)), c.Origins)
	}
	return wire.AppendUints(dst, c.First, uint64(c.Count), c.Epoch, uint64(c.Member), uint64(c.Time), uint64(len(c.Values)))
}

// ReadChunk decodes a header and the Values after it.
func ReadChunk(r *wire.Reader) Chunk {
	chunk := readChunkFields(r)
	chunk.Values = r.Bytes()
	return chunk
}

// readChunkFields decodes all that comes before the length of the Values.
func readChunkFields(r *wire.Reader) (c Chunk) {
	if c.First = r.Uint(); c.First == 0 {
		c.passed, c.Origins, c.First = r.Small(), r.Bytes(), r.Uint()
	}
	c.Count, c.Epoch, c.Member, c.Time = r.Small(), r.Uint(), MemberID(r.Uint()), int64(r.Uint())
	return c
}

// chunks holds some of a stream's values in memory, in order.
type chunks struct {
	list  []Chunk
	bytes int
}

func (c *chunks) add(chunk Chunk) {
	c.list = append(c.list, chunk)
	c.bytes += chunk.size()
}

// from returns the chunks that hold seq or later values.
func (c *chunks) from(seq uint64) []Chunk {
	return c.list[sort.Search(len(c.list), func(i int) bool { return c.list[i].Last() >= seq }):]
}

func (c *chunks) read(seq uint64, maxBytes int, into []Chunk) []Chunk {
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
		c.bytes -= c.list[n].size()
	}
	if 2*n >= len(c.list) {
		c.list = slices.Delete(c.list, 0, n)
	} else {
		clear(c.list[:n])
		c.list = c.list[n:]
	}
}

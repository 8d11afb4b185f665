package record

import (
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Chunk is consecutive values of one stream, from one record.
type Chunk struct {
	First uint64
	Count int
	// Epoch and Member say whose step wrote the values, at Time, in Unix nanoseconds.
	Epoch  uint64
	Member view.MemberID
	Time   int64
	// Values holds Count values, each appended with wire.AppendBytes, or one blob.Ref for them all.
	Values []byte
	// Origins holds runs, of which the first passed values are gone. It may go on past the chunk's end.
	Origins []byte
	passed  int
}

// Size is what a chunk counts for in a backlog.
func (c Chunk) Size() int { return len(c.Values) + len(c.Origins) }

// Last is the sequence number of the chunk's last value.
func (c Chunk) Last() uint64 { return c.First + uint64(c.Count) - 1 }

// From returns the chunk without the values before seq.
func (c Chunk) From(seq uint64) Chunk {
	if seq > c.First {
		skip := int(min(seq-c.First, uint64(c.Count)))
		c.First, c.Count = c.First+uint64(skip), c.Count-skip
		c.PassOrigins(skip)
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
	chunk := ReadChunkFields(r)
	chunk.Values = r.Bytes()
	return chunk
}

// ReadChunkFields decodes all that comes before the length of the Values.
func ReadChunkFields(r *wire.Reader) (c Chunk) {
	if c.First = r.Uint(); c.First == 0 {
		c.passed, c.Origins, c.First = r.Small(), r.Bytes(), r.Uint()
	}
	c.Count, c.Epoch, c.Member, c.Time = r.Small(), r.Uint(), view.MemberID(r.Uint()), int64(r.Uint())
	return c
}

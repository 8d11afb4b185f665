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
	// Retry is set if the chunk is one value that the owner has put back in an effect's outbox. It gives the
	// place that the value first had, so that its token stays the same.
	Retry *Attempt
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

// UpTo returns the chunk without the values after seq, which is not before its first.
func (c Chunk) UpTo(seq uint64) Chunk {
	if seq >= c.Last() {
		return c
	}
	c.Count = int(seq + 1 - c.First)
	if ref, ok := blob.First(c.Values); ok {
		ref.Run = c.Count
		c.Values = ref.AppendField(nil)
	} else {
		c.Values = c.Values[:len(c.Values)-len(wire.Skip(c.Values, c.Count))]
	}
	return c
}

// FirstAttempt returns the place that one of the chunk's values first had in an effect's outbox.
func (c Chunk) FirstAttempt(seq uint64) Attempt {
	if c.Retry != nil {
		return *c.Retry
	}
	return Attempt{Epoch: c.Epoch, Seq: seq}
}

// Named reports whether the chunk's values are in a blob.
func (c Chunk) Named() bool {
	_, ok := blob.First(c.Values)
	return ok
}

// A chunk's header starts with its optional fields. Each has one of these tags, and then its content.
const (
	endOfChunkFields  = 0
	chunkOriginsField = 1
	chunkRetryField   = 2
)

// AppendHeader encodes all that comes before the chunk's Values.
func (c Chunk) AppendHeader(dst []byte) []byte {
	if len(c.Origins) > 0 {
		dst = wire.AppendBytes(wire.AppendUints(dst, chunkOriginsField, uint64(c.passed)), c.Origins)
	}
	if c.Retry != nil {
		dst = wire.AppendUints(dst, chunkRetryField, c.Retry.Epoch, c.Retry.Seq)
	}
	return wire.AppendUints(dst, endOfChunkFields, c.First, uint64(c.Count), c.Epoch, uint64(c.Member), uint64(c.Time), uint64(len(c.Values)))
}

// ReadChunk decodes a header and the Values after it.
func ReadChunk(r *wire.Reader) Chunk {
	chunk := ReadChunkFields(r)
	chunk.Values = r.Bytes()
	return chunk
}

// ReadChunkFields decodes a header up to the length of the Values. It fails the reader at a tag that it does not know.
func ReadChunkFields(r *wire.Reader) (c Chunk) {
	for tag := r.Uint(); tag != endOfChunkFields; tag = r.Uint() {
		switch tag {
		case chunkOriginsField:
			c.ReadOrigins(r)
		case chunkRetryField:
			c.Retry = &Attempt{Epoch: r.Uint(), Seq: r.Uint()}
		default:
			r.Fail()
		}
	}
	c.ReadRequired(r)
	return c
}

// ReadOrigins decodes the content of that field.
func (c *Chunk) ReadOrigins(r *wire.Reader) { c.passed, c.Origins = r.Small(), r.Bytes() }

// ReadRequired decodes the fields that every header has, up to the length of the Values.
func (c *Chunk) ReadRequired(r *wire.Reader) {
	c.First, c.Count, c.Epoch, c.Member, c.Time = r.Uint(), r.Small(), r.Uint(), view.MemberID(r.Uint()), int64(r.Uint())
}

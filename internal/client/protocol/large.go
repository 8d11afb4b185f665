package protocol

import (
	"bufio"
	"hash/crc32"
	"io"
	"sync/atomic"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A large value outlasts the connection that it began on, in either direction. Whoever was reading it keeps what came,
// and offers that as a Stump on the next connection: a host in its first Hello, and a client in its Follow.
// The writer then sends KindResume, and the value's frame without those bytes. A peer that offers nothing gets the whole.

// ClientHeader, in the request that opens a stream, is a random name that all of one client's connections share.
const ClientHeader = "Bodyline-Client"

// headBytes is more than precedes the values in a frame. So many always cross again, so that a reader can peek at a head.
const headBytes = 1 << 10

// Place says which values a frame holds.
type Place struct {
	// Sender is 0 for a chunk.
	Sender uint64 `json:"sender,string,omitempty"`
	First  uint64 `json:"first"`
	Bytes  int    `json:"bytes"`
}

// Stump is the start of some large values: Have of their bytes, whose checksum is Sum.
type Stump struct {
	Place
	Have int    `json:"have"`
	Sum  uint32 `json:"sum"`
}

func (s Stump) startOf(values []byte) bool {
	return s.Have > 0 && s.Have <= min(len(values), s.Bytes-headBytes) && crc32.ChecksumIEEE(values[:s.Have]) == s.Sum
}

// Resume has the next frame, which must hold these values, leave out the stump if that is their start.
func (b *Buffer) Resume(s Stump, sender, first uint64, values []byte) {
	if s.Place == (Place{sender, first, len(values)}) && len(values) > LargeBytes && s.startOf(values) {
		b.JSON(KindResume, 0, s)
		b.omit = s.Have
	}
}

// Large is a frame of over LargeBytes while it is read. Others may call Stump, or resume from it, meanwhile.
type Large struct {
	// Frame is whole once Finish has succeeded.
	Frame
	// Place is zero unless the frame holds values. Follow is the id of a chunk's follow.
	Place
	Follow uint64

	// The first got bytes of rest have come, and never change.
	rest []byte
	got  atomic.Int64
}

// BeginLarge reads the next frame, which has the given size, up to its values.
func BeginLarge(r *bufio.Reader, size int) (*Large, error) {
	head, err := r.Peek(headBytes)
	if err != nil {
		return nil, err
	}
	data := make([]byte, 4+size)
	copy(data, head)
	l := new(Large)
	if l.Frame, err = parseFrame(data); err != nil {
		return nil, err
	}
	fields := wire.NewReader(l.Payload)
	switch l.Kind {
	case KindSend, KindResend:
		batch, _ := record.ReadSend(fields.Bytes()) // whoever takes the frame checks it
		l.Place = Place{batch.Sender, batch.First, len(batch.Values)}
	case KindChunks:
		var chunk record.Chunk
		l.Follow, _, chunk = readChunk(&fields)
		l.Place = Place{0, chunk.First, len(chunk.Values)}
	}
	if l.rest = data[len(data)-l.Bytes:]; fields.More() || len(data)-l.Bytes > headBytes {
		l.Place, l.rest = Place{}, data
	}
	_, err = r.Discard(len(data) - len(l.rest))
	return l, err
}

// Got counts the bytes that have come.
func (l *Large) Got() int { return int(l.got.Load()) }

// Stump describes what has come of the values.
func (l *Large) Stump() Stump {
	have := max(min(l.Got(), l.Bytes-headBytes), 0)
	return Stump{l.Place, have, crc32.ChecksumIEEE(l.rest[:have])}
}

// Resume takes the bytes that the writer has left out from an earlier frame, which may be nil.
func (l *Large) Resume(s Stump, earlier *Large) error {
	if earlier == nil || s.Place != l.Place || s.Place != earlier.Place || !s.startOf(earlier.rest[:earlier.got.Load()]) {
		return wire.ErrMalformed
	}
	l.got.Store(int64(copy(l.rest, earlier.rest[:s.Have])))
	return nil
}

// Finish reads the rest.
func (l *Large) Finish(r io.Reader) error {
	for got := int(l.got.Load()); got < len(l.rest); {
		n, err := r.Read(l.rest[got:])
		got += n
		if l.got.Store(int64(got)); err != nil && got < len(l.rest) {
			return err
		}
	}
	return nil
}

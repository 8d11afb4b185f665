// Package protocol is the frames of the stream connection between a client and a host.
package protocol

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"

	"github.com/hearthnet/bodyline/internal/client/pipeline"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Upgrade names the stream protocol, and its version, in an HTTP upgrade.
const Upgrade = "bodyline/2"

// Kind says what a frame holds.
type Kind byte

// Frames from a client. It chooses the ids.
const (
	KindSend     Kind = iota + 1 // a service.Wave, whose batches have this id and the following ones; answered by KindReceipt
	KindResend                   // the same, with Retry
	KindType                     // the text of a type, ahead of the first batch that has its tag
	KindAcks                     // a record.Acks; answered by KindReply
	KindCall                     // a Call in JSON; answered by KindReply
	KindFollow                   // a Follow in JSON; answered by KindChunks, until KindFailed
	KindCredit                   // how many bytes of a follow's chunks have been consumed
	KindUnfollow                 // nothing
	KindGreet                    // nothing; answered by KindHello
)

// GreetLate is the id of a KindGreet from a client whose own host is late. It is only a hint, which older hosts ignore.
const GreetLate = 1

// Frames from a host.
const (
	KindHello   Kind = iota + 16 // a Hello in JSON: first, and again when it changes
	KindBeat                     // the longest silence to come unless an answer is owed, the host's slack, and the Rest of the next receipt, which older hosts leave out, all in ms; the id is 1 if the host is in touch with a majority
	KindReceipt                  // how many batches from this id on, and their service.Receipt
	KindReply                    // a Reply in JSON, or nothing for an empty one
	KindChunks                   // any number of a follow's id, a host's name and a record.Chunk
	KindFailed                   // an Error in JSON
)

// KindResume, from either side, is a Stump in JSON. The next frame's length counts those bytes, but it leaves them out.
const KindResume Kind = 32

// maxFrame leaves room for the largest value beside a batch of small ones.
const maxFrame = 4 * shape.MaxValueBytes

// MaxBatchBytes bounds the values of a batch, unless it has only one.
const MaxBatchBytes = 256 << 10

// LargeBytes is the size past which a frame, or a line of JSON, waits for its turn to be read by a
// host. A full batch of small values is smaller.
const LargeBytes = 320 << 10

// Frame is one message: four bytes of length, the kind, the id as a varint, and the payload.
type Frame struct {
	Kind    Kind
	ID      uint64
	Payload []byte
}

// FrameSize waits for the start of the next frame, and returns its size.
func FrameSize(r *bufio.Reader) (int, error) {
	header, err := r.Peek(4)
	if err != nil {
		return 0, err
	}
	size := binary.BigEndian.Uint32(header)
	if size < 2 || size > maxFrame {
		return 0, fmt.Errorf("a frame of %d bytes: %w", size, wire.ErrMalformed)
	}
	return int(size), nil
}

// ReadFrame reads the next frame. Its payload is the caller's to keep.
func ReadFrame(r *bufio.Reader) (Frame, error) {
	size, err := FrameSize(r)
	if err != nil {
		return Frame{}, err
	}
	data := make([]byte, 4+size)
	if _, err := io.ReadFull(r, data); err != nil {
		return Frame{}, err
	}
	return parseFrame(data)
}

// ReadFrames appends the next frame and all that came with it. Their payloads share one buffer,
// which is the caller's to keep.
func ReadFrames(frames []Frame, r *bufio.Reader) ([]Frame, error) {
	size, err := FrameSize(r)
	if err != nil {
		return frames, err
	}
	if 4+size > r.Size() {
		frame, err := ReadFrame(r)
		return append(frames, frame), err
	}
	if _, err := r.Peek(4 + size); err != nil {
		return frames, err
	}
	buffered, _ := r.Peek(r.Buffered())
	whole := 0
	for size = wholeFrame(buffered); size > 0; size = wholeFrame(buffered[whole:]) {
		whole += size
	}
	data := bytes.Clone(buffered[:whole])
	_, err = r.Discard(whole)
	for len(data) > 0 && err == nil {
		var frame Frame
		size = wholeFrame(data)
		frame, err = parseFrame(data[:size:size])
		frames, data = append(frames, frame), data[size:]
	}
	return frames, err
}

// wholeFrame returns the length of the frame that data starts with, or 0 if not all of it is there.
func wholeFrame(data []byte) int {
	if len(data) < 4 || uint32(len(data)-4) < binary.BigEndian.Uint32(data) {
		return 0
	}
	return 4 + int(binary.BigEndian.Uint32(data))
}

func parseFrame(data []byte) (Frame, error) {
	if len(data) < 6 {
		return Frame{}, wire.ErrMalformed
	}
	fields := wire.NewReader(data[5:])
	id := fields.Uint()
	return Frame{Kind: Kind(data[4]), ID: id, Payload: fields.Rest()}, fields.Err()
}

// FrameWaiting reports whether ReadFrame would return without reading.
func FrameWaiting(r *bufio.Reader) bool {
	buffered, _ := r.Peek(r.Buffered())
	return wholeFrame(buffered) > 0
}

// Buffer gathers frames for one write.
type Buffer struct {
	// The parts are written in order, then the tail. Every second part is large values, uncopied.
	parts [][]byte
	tail  []byte
	size  int
	// open is the kind of the frame at start, if that may still grow. Its next batch has the id next.
	open  Kind
	start int
	next  uint64
	// omit is how many bytes of the next frame's values its reader has.
	omit int
}

const copyLimit = pipeline.ReusedBytes

// Len is the number of bytes gathered.
func (b *Buffer) Len() int { return b.size + len(b.tail) }

// Flush writes the frames and empties the buffer.
func (b *Buffer) Flush(w io.Writer) error {
	parts, tail := b.parts, b.tail
	*b = Buffer{}
	defer wire.GiveBack(tail)
	for i, part := range parts {
		if _, err := w.Write(part); err != nil {
			return err
		} else if i%2 == 0 {
			wire.GiveBack(part)
		}
	}
	if len(tail) == 0 {
		return nil
	}
	_, err := w.Write(tail)
	return err
}

func (b *Buffer) begin(kind Kind, id uint64) {
	if b.tail == nil {
		b.tail = wire.Borrow()
	}
	b.open, b.start = kind, len(b.tail)
	b.tail = wire.AppendUints(append(b.tail, 0, 0, 0, 0, byte(kind)), id)
}

// grows reports whether the last frame is of this kind, and can take more bytes within a limit.
func (b *Buffer) grows(kind Kind, more, limit int) bool {
	return b.open == kind && len(b.tail)-b.start+more <= limit
}

// end finishes the last frame with rest, which nobody may modify afterwards.
func (b *Buffer) end(rest []byte) {
	binary.BigEndian.PutUint32(b.tail[b.start:], uint32(len(b.tail)-b.start-4+len(rest)))
	if b.omit > 0 {
		rest, b.omit, b.open = rest[b.omit:], 0, 0
	}
	if len(rest) <= copyLimit {
		b.tail = append(wire.Grow(b.tail, len(rest)), rest...)
		return
	}
	b.parts = append(b.parts, b.tail, rest)
	b.size += len(b.tail) + len(rest)
	b.tail, b.open = nil, 0
}

// Bytes adds a frame that holds just these, which nobody may modify afterwards.
func (b *Buffer) Bytes(kind Kind, id uint64, payload []byte) {
	b.begin(kind, id)
	b.end(payload)
}

// Numbers adds a frame of varints.
func (b *Buffer) Numbers(kind Kind, id uint64, numbers ...uint64) {
	b.begin(kind, id)
	b.tail = wire.AppendUints(b.tail, numbers...)
	b.end(nil)
}

// JSON adds a frame that holds one of this package's messages.
func (b *Buffer) JSON(kind Kind, id uint64, message any) {
	text, err := json.Marshal(message)
	if err != nil {
		panic(err)
	}
	b.Bytes(kind, id, text)
}

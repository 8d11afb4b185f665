// Package protocol is what clients and hosts say to each other: the JSON of the HTTP API, the
// codes that people copy between devices, and the frames of the stream connection.
//
// An error says whether its request may yet take effect. Whoever makes one must mark it unsure unless it is
// certain that there was none.
package protocol

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/hearthnet/bodyline/internal/client/pipeline"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Upgrade names the stream protocol, and its version, in an HTTP upgrade.
const Upgrade = "bodyline/2"

// Kind says what a frame holds.
type Kind byte

// Frames from a client. It chooses the ids.
const (
	KindSend     Kind = iota + 1 // a body.Batch; answered by KindReceipt
	KindCall                     // a Call in JSON; answered by KindReply
	KindFollow                   // a body.Follow in JSON; answered by KindChunk, until KindFailed
	KindCredit                   // how many bytes of a follow's chunks have been consumed
	KindUnfollow                 // nothing
	KindGreet                    // nothing; answered by KindHello
)

// Frames from a host.
const (
	KindHello   Kind = iota + 16 // a Hello in JSON: first, and again when it changes
	KindBeat                     // the longest silence to come unless an answer is owed, then the host's slack, both in ms; the id is 1 if the host is in touch with a majority
	KindReceipt                  // a body.Receipt
	KindReply                    // a Reply in JSON
	KindChunk                    // a host's name, then a ledger.Chunk
	KindFailed                   // an Error in JSON
)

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
	// The parts are written in order, then the tail. Large values are parts of their own, uncopied.
	parts [][]byte
	tail  []byte
	size  int
}

const copyLimit = pipeline.ReusedBytes

// Len is the number of bytes gathered.
func (b *Buffer) Len() int { return b.size + len(b.tail) }

// Flush writes the frames and empties the buffer.
func (b *Buffer) Flush(w io.Writer) error {
	parts, tail := b.parts, b.tail
	*b = Buffer{}
	defer wire.GiveBack(tail)
	for _, part := range parts {
		if _, err := w.Write(part); err != nil {
			return err
		}
	}
	if len(tail) == 0 {
		return nil
	}
	_, err := w.Write(tail)
	return err
}

func (b *Buffer) begin(kind Kind, id uint64) (start int) {
	if b.tail == nil {
		b.tail = wire.Borrow()
	}
	start = len(b.tail)
	b.tail = wire.AppendUints(append(b.tail, 0, 0, 0, 0, byte(kind)), id)
	return start
}

// end closes the frame that began at start with rest, which nobody may modify afterwards.
func (b *Buffer) end(start int, rest []byte) {
	binary.BigEndian.PutUint32(b.tail[start:], uint32(len(b.tail)-start-4+len(rest)))
	if len(rest) <= copyLimit {
		b.tail = append(b.tail, rest...)
		return
	}
	b.parts = append(b.parts, b.tail, rest)
	b.size += len(b.tail) + len(rest)
	b.tail = nil
}

// Numbers adds a frame of varints.
func (b *Buffer) Numbers(kind Kind, id uint64, numbers ...uint64) {
	start := b.begin(kind, id)
	b.tail = wire.AppendUints(b.tail, numbers...)
	b.end(start, nil)
}

// JSON adds a frame that holds one of this package's messages.
func (b *Buffer) JSON(kind Kind, id uint64, message any) {
	text, err := json.Marshal(message)
	if err != nil {
		panic(err)
	}
	b.end(b.begin(kind, id), text)
}

// Batch adds a KindSend frame. An empty Type is that of the sender's last batch on this connection.
func (b *Buffer) Batch(id uint64, batch body.Batch) {
	start := b.begin(KindSend, id)
	b.tail = wire.AppendUints(b.tail, batch.Sender, batch.After, batch.First, uint64(batch.Count))
	b.tail = wire.AppendBytes(wire.AppendBool(b.tail, batch.Retry), batch.Type)
	b.end(start, batch.Values)
}

// ReadBatch decodes a KindSend frame. The type's text comes apart, to spare a copy of it.
func ReadBatch(payload []byte) (batch body.Batch, typeText []byte, err error) {
	r := wire.NewReader(payload)
	batch = body.Batch{Sender: r.Uint(), After: r.Uint(), First: r.Uint(), Count: r.Small(), Retry: r.Bool()}
	typeText, batch.Values = r.Bytes(), r.Rest()
	return batch, typeText, r.Err()
}

// Receipt adds a KindReceipt frame.
func (b *Buffer) Receipt(id uint64, receipt body.Receipt) {
	start := b.begin(KindReceipt, id)
	b.tail = wire.AppendUints(b.tail, receipt.Epoch, receipt.Forgotten, uint64(receipt.Credit), uint64(len(receipt.Lost)))
	for _, lost := range receipt.Lost {
		b.tail = wire.AppendUints(b.tail, lost.First, lost.Last)
	}
	if err := receipt.Err; err != nil {
		b.tail = wire.AppendBool(wire.AppendBytes(wire.AppendBytes(b.tail, string(err.Code)), err.Reason), err.Unsure)
		b.tail = wire.AppendInt(b.tail, int64(err.RetryAfter))
	}
	b.end(start, nil)
}

// ReadReceipt decodes a KindReceipt frame.
func ReadReceipt(payload []byte) (body.Receipt, error) {
	r := wire.NewReader(payload)
	receipt := body.Receipt{Epoch: r.Uint(), Forgotten: r.Uint(), Credit: r.Small()}
	for range r.Count() {
		receipt.Lost = append(receipt.Lost, ledger.Range{First: r.Uint(), Last: r.Uint()})
	}
	if r.More() {
		receipt.Err = &Error{Code: body.Code(r.Bytes()), Reason: string(r.Bytes()), Unsure: r.Bool(), RetryAfter: time.Duration(r.Int())}
	}
	return receipt, r.Err()
}

// Chunk adds a KindChunk frame, for values that the member named host wrote.
func (b *Buffer) Chunk(id uint64, host string, chunk ledger.Chunk) {
	start := b.begin(KindChunk, id)
	b.tail = wire.AppendUints(wire.AppendBytes(b.tail, host), chunk.First, uint64(chunk.Count), chunk.Epoch)
	b.end(start, chunk.Values)
}

// ReadChunk decodes a KindChunk frame.
func ReadChunk(payload []byte) (host []byte, chunk ledger.Chunk, err error) {
	r := wire.NewReader(payload)
	host = r.Bytes()
	chunk = ledger.Chunk{First: r.Uint(), Count: r.Small(), Epoch: r.Uint(), Values: r.Rest()}
	if r.Err() != nil || !wire.Holds(chunk.Values, chunk.Count, maxFrame) {
		return nil, ledger.Chunk{}, wire.ErrMalformed
	}
	return host, chunk, nil
}

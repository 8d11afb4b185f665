package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net/netip"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/liveness"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// MaxMessageBytes is the size of the largest message.
const MaxMessageBytes = 64 << 20

// maxControlBytes is that of the largest in wire.Control.
const maxControlBytes = 1 << 20

// pieceBytes is the most of one message that a frame carries.
const pieceBytes = 16 << 10

// A frame is one of these bytes, then its fields as varints.
//
// Open and close frames are the roster. A slot is a number, never reused within a session, that
// a host gives to one run of one Body. A piece names the slots of both ends, so none is ever
// delivered across a restart of either.
const (
	frameBeat         byte = iota // a liveness.Beat
	frameOpen                     // slot, then the Body's id
	frameClose                    // slot
	framePiece                    // receiver's slot, sender's slot, bytes still to follow, size, then data
	frameBulkPiece                // the same, in wire.Pages
	frameBlobPiece                // the same, in wire.Pieces
	frameIntroduction             // a port, the key of a third host, then its IP address in 16 bytes
	frameOpinion                  // a liveness.Opinion, then the key of the host that it is of
	frameControl                  // its number in the session, receiver's slot, sender's slot, size, then a message of wire.Control
	framePadding                  // liveness.FullPacket bytes that mean nothing
	frameSpurn                    // in place of a session: the sender has one with another process of the receiver's key
)

// frame is the head of a frame. A piece's data, or an introduction's address, follows it in the stream.
type frame struct {
	kind         byte
	beat         liveness.Beat
	opinion      liveness.Opinion
	number       uint64
	to, from     uint64
	follow, size uint64
	body         ident.Body
	port         uint64
	key          ident.Key
}

func appendBeat(dst []byte, beat liveness.Beat) []byte { return beat.Append(append(dst, frameBeat)) }

func readBeat(r *bufio.Reader) (liveness.Beat, error) {
	fields, err := r.Peek(liveness.BeatBytes)
	if err != nil {
		return liveness.Beat{}, err
	}
	beat := liveness.ReadBeat(fields)
	_, err = r.Discard(len(fields))
	return beat, err
}

func appendOpinion(dst []byte, of ident.Key, opinion liveness.Opinion) []byte {
	return append(wire.AppendUints(append(dst, frameOpinion), uint64(opinion)), of[:]...)
}

func appendControl(dst []byte, number, to, from uint64, message []byte) []byte {
	return append(wire.AppendUints(append(dst, frameControl), number, to, from, uint64(len(message))), message...)
}

func appendPadding(dst []byte) []byte {
	return append(append(dst, framePadding), make([]byte, liveness.FullPacket)...)
}

func appendOpen(dst []byte, slot uint64, body ident.Body) []byte {
	return append(wire.AppendUints(append(dst, frameOpen), slot), body[:]...)
}

func appendClose(dst []byte, slot uint64) []byte {
	return wire.AppendUints(append(dst, frameClose), slot)
}

func appendIntroduction(dst []byte, key ident.Key, at netip.AddrPort) []byte {
	ip := at.Addr().As16()
	return append(append(wire.AppendUints(append(dst, frameIntroduction), uint64(at.Port())), key[:]...), ip[:]...)
}

// appendPiece appends the first piece of message, and returns the rest of it too.
func appendPiece(dst []byte, kind byte, to, from uint64, message []byte) (frames, rest []byte) {
	size := min(len(message), pieceBytes)
	dst = wire.AppendUints(append(dst, kind), to, from, uint64(len(message)-size), uint64(size))
	return append(dst, message[:size]...), message[size:]
}

func (f *frame) read(r *bufio.Reader) (err error) {
	if f.kind, err = r.ReadByte(); err != nil {
		return err
	}
	number := func() (n uint64) {
		if err == nil {
			n, err = binary.ReadUvarint(r)
		}
		return n
	}
	switch f.kind {
	case frameBeat:
		f.beat, err = readBeat(r)
	case frameOpen:
		if f.from = number(); err == nil {
			_, err = io.ReadFull(r, f.body[:])
		}
	case framePadding:
		_, err = r.Discard(liveness.FullPacket)
	case frameSpurn:
	case frameClose:
		f.from = number()
	case frameIntroduction:
		if f.port = number(); err == nil {
			_, err = io.ReadFull(r, f.key[:])
		}
	case frameOpinion:
		if f.opinion = liveness.Opinion(min(number(), uint64(liveness.Suspect))); err == nil {
			_, err = io.ReadFull(r, f.key[:])
		}
	case frameControl:
		if f.number, f.to, f.from, f.size = number(), number(), number(), number(); f.size > maxControlBytes {
			return fmt.Errorf("%w: a control message of %d bytes", wire.ErrMalformed, f.size)
		}
	case framePiece, frameBulkPiece, frameBlobPiece:
		f.to, f.from, f.follow, f.size = number(), number(), number(), number()
		if f.size > pieceBytes || f.follow > MaxMessageBytes-f.size {
			return fmt.Errorf("%w: a piece of %d bytes with %d to follow", wire.ErrMalformed, f.size, f.follow)
		}
	default:
		return fmt.Errorf("%w: unknown frame %d", wire.ErrMalformed, f.kind)
	}
	return err
}

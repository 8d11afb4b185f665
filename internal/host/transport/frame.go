package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net/netip"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// MaxMessageBytes is the size of the largest message.
const MaxMessageBytes = 64 << 20

// pieceBytes is the most of one message that a frame carries.
const pieceBytes = 16 << 10

// A frame is one of these bytes, then its fields as varints.
//
// Open and close frames are the roster. A slot is a number, never reused within a session, that
// a host gives to one run of one Body. A piece names the slots of both ends, so none is ever
// delivered across a restart of either.
const (
	frameBeat         byte = iota // a Beat, as milliseconds in two bytes each and a flag, so that it can be filled in last
	frameOpen                     // slot, then the Body's id
	frameClose                    // slot
	framePiece                    // receiver's slot, sender's slot, bytes still to follow, size, then data
	frameBulkPiece                // the same, in wire.Pages
	frameParcelPiece              // the same, in wire.Pieces
	frameIntroduction             // a port, the key of a third host, then its IP address in 16 bytes
)

// frame is the head of a frame. A piece's data, or an introduction's address, follows it in the stream.
type frame struct {
	kind         byte
	beat         Beat
	to, from     uint64
	follow, size uint64
	body         ident.Body
	port         uint64
	key          ident.Key
}

func appendBeat(dst []byte, beat Beat) []byte {
	dst = append(dst, frameBeat)
	for _, d := range [...]time.Duration{beat.Quiet, beat.Pledge} {
		dst = binary.BigEndian.AppendUint16(dst, uint16(min(d.Milliseconds(), math.MaxUint16)))
	}
	return wire.AppendBool(dst, beat.Throttled)
}

func readBeat(r *bufio.Reader) (Beat, error) {
	fields, err := r.Peek(5)
	if err != nil {
		return Beat{}, err
	}
	millis := func(at int) time.Duration {
		return time.Duration(binary.BigEndian.Uint16(fields[at:])) * time.Millisecond
	}
	beat := Beat{Quiet: millis(0), Pledge: millis(2), Throttled: fields[4] != 0}
	_, err = r.Discard(len(fields))
	return beat, err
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
	case frameClose:
		f.from = number()
	case frameIntroduction:
		if f.port = number(); err == nil {
			_, err = io.ReadFull(r, f.key[:])
		}
	case framePiece, frameBulkPiece, frameParcelPiece:
		f.to, f.from, f.follow, f.size = number(), number(), number(), number()
		if f.size > pieceBytes || f.follow > MaxMessageBytes-f.size {
			return fmt.Errorf("%w: a piece of %d bytes with %d to follow", wire.ErrMalformed, f.size, f.follow)
		}
	default:
		return fmt.Errorf("%w: unknown frame %d", wire.ErrMalformed, f.kind)
	}
	return err
}

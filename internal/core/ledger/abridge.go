package ledger

import (
	"hash/crc32"
	"iter"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Replicas are sent a piece before it enters the log, so its entry can travel without its bytes.

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// OpensWithPiece reports whether an entry is one that Abridge takes.
func OpensWithPiece(entry []byte) bool {
	r := wire.NewReader(entry)
	packed, _, _, first := r.Bool(), r.Uint(), r.Uint(), r.Bytes()
	return !packed && len(first) > 0 && first[0] == kindPiece
}

// Pieces returns those in an entry that opens with one.
func Pieces(entry []byte) iter.Seq[Piece] {
	return func(yield func(Piece) bool) {
		_, _, records := readEntry(entry)
		for record := range records {
			if piece, ok := ReadPiece(record); ok && !yield(piece) {
				return
			}
		}
	}
}

// Abridge returns an entry without the bytes of its pieces, and with a checksum of the whole.
func Abridge(entry []byte) []byte {
	sum := wire.AppendUints(nil, uint64(crc32.Checksum(entry, castagnoli)), uint64(len(entry)))
	return refill(sum, entry, func(Piece) []byte { return nil })
}

// Restore undoes Abridge, and reports whether find gave the very bytes that were left out.
func Restore(abridged []byte, find func(Piece) []byte) (entry []byte, ok bool) {
	r := wire.NewReader(abridged)
	sum, size := r.Uint(), r.Small()
	if !OpensWithPiece(r.Rest()) || size > maxParcelBytes {
		return nil, false
	}
	entry = refill(make([]byte, 0, size), r.Rest(), find)
	return entry, len(entry) == size && uint64(crc32.Checksum(entry, castagnoli)) == sum
}

// refill appends an entry to dst, with other bytes in its pieces.
func refill(dst, entry []byte, literal func(Piece) []byte) []byte {
	time, keepFrom, records := readEntry(entry)
	dst = BeginEntry(dst, time, keepFrom)
	for record := range records {
		if piece, ok := ReadPiece(record); ok {
			piece.Data = literal(piece)
			dst = piece.AppendField(dst)
		} else {
			dst = wire.AppendBytes(dst, record)
		}
	}
	return dst
}

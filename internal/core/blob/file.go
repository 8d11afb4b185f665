package blob

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

const sumBytes = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Files keeps each blob as a file: its bytes, and then a checksum of each piece. The checksums tell
// which pieces an unfinished file has, and which of a sealed one have been damaged. Its methods block.
type Files struct {
	Disk       disk.Blobs
	PieceBytes int
	// Matches, if set, takes the place of the hash as the test of a blob's bytes.
	Matches func(ID, []byte) bool
}

func (id ID) fileName() string { return id.Hash.String() + "-" + strconv.Itoa(id.Size) }

func parseFileName(name string) (id ID, ok bool) {
	hash, size, _ := strings.Cut(name, "-")
	var err error
	id.Size, err = strconv.Atoi(size)
	return id, err == nil && id.Hash.UnmarshalText([]byte(hash)) == nil && id.Size > 0 && id.Size <= maxStoredBytes
}

// Unfinished reports whether a file that takes so many bytes has never had all of its blob. Either sign alone
// would mislead: a filesystem may compress a whole file, and damage may blank a checksum.
func Unfinished(name string, bytes int64, file io.ReaderAt) bool {
	id, ok := parseFileName(name)
	if !ok || bytes >= int64(id.Size) {
		return false
	}
	sums := make([]byte, Files{PieceBytes: PieceBytes}.fileSize(id)-id.Size)
	if _, err := file.ReadAt(sums, int64(id.Size)); err != nil {
		return errors.Is(err, io.EOF)
	}
	for stored := range slices.Chunk(sums, sumBytes) {
		if binary.LittleEndian.Uint32(stored) == 0 {
			return true
		}
	}
	return false
}

// whole is every piece of a blob.
func (f Files) whole(id ID) span { return span{0, (id.Size + f.PieceBytes - 1) / f.PieceBytes} }

// bounds gives the offsets of some pieces.
func (f Files) bounds(id ID, s span) (from, to int) {
	return s.first * f.PieceBytes, min(s.end*f.PieceBytes, id.Size)
}

func (f Files) slice(id ID, data []byte, s span) []byte {
	from, to := f.bounds(id, s)
	return data[from:to]
}

// fileSize is that of a file with every piece.
func (f Files) fileSize(id ID) int { return id.Size + f.whole(id).end*sumBytes }

// parts is what a file has of some pieces of data, which is laid out as the whole blob.
func (f Files) parts(id ID, data []byte, some pieces) (parts []disk.Part) {
	for s := range some.spans() {
		var sums []byte
		for i := s.first; i < s.end; i++ {
			sums = binary.LittleEndian.AppendUint32(sums, sum(f.slice(id, data, span{i, i + 1})))
		}
		parts = append(parts, disk.Part{Offset: s.first * f.PieceBytes, Data: f.slice(id, data, s)}, disk.Part{Offset: id.Size + s.first*sumBytes, Data: sums})
	}
	return parts
}

// sum is never 0, which is what a hole in a file reads as.
func sum(piece []byte) uint32 { return crc32.Checksum(piece, castagnoli) | 1 }

// read fills into with some pieces, and returns those that are sound, and whether the disk failed to read any.
func (f Files) read(id ID, s span, into []byte) (sound pieces, unreadable bool, err error) {
	sums := make([]byte, (s.end-s.first)*sumBytes)
	err = f.Disk.Read(id.fileName(), []disk.Part{{Offset: s.first * f.PieceBytes, Data: into}, {Offset: id.Size + s.first*sumBytes, Data: sums}})
	if unreadable = errors.Is(err, disk.ErrUnreadable); unreadable {
		err = nil
	}
	for i := s.first; i < s.end && err == nil; i++ {
		piece := into[:min(f.PieceBytes, len(into))]
		if sum(piece) == binary.LittleEndian.Uint32(sums) {
			sound.add(span{i, i + 1})
		}
		into, sums = into[len(piece):], sums[sumBytes:]
	}
	return sound, unreadable, err
}

// Get returns a blob, or nil if the disk does not have all of it.
func (f Files) Get(id ID) ([]byte, error) {
	data := make([]byte, id.Size)
	if _, _, err := f.read(id, f.whole(id), data); err != nil || !f.matches(id, data) {
		return nil, err
	}
	return data, nil
}

// Put stores a blob durably.
func (f Files) Put(b Blob) error {
	if Identify(b.Data) != b.ID {
		return fmt.Errorf("%w: a large value does not match its hash", disk.ErrDamaged)
	}
	if err := f.Disk.Write(b.fileName(), f.parts(b.ID, b.Data, allPieces(f.whole(b.ID).end))); err != nil {
		return err
	}
	return f.Disk.Seal(b.fileName())
}

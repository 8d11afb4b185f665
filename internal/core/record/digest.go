package record

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blob"
)

// Digest sums up the values that a named sender has saved, so that a run which gives other values
// under the same name is found out, and is not told that they are saved.
type Digest struct {
	// TypeTag is that of the values after the Eras.
	TypeTag uint32 `json:"type"`
	// Sum covers the saved values up to the sender's cursor, and Marks[i] those up to number 1<<i.
	Sum   uint64   `json:"sum"`
	Marks []uint64 `json:"marks,omitempty"`
	// NamedFrom is the first value that was summed as its blob.Ref, as every large one after it is.
	NamedFrom uint64 `json:"named_from,omitempty"`
	// Eras has the types that the input had for earlier values, oldest first.
	Eras []Era `json:"eras,omitempty"`
	// UnsignedFrom, unless 0, is a value from which on no zero was summed with a sign.
	UnsignedFrom uint64 `json:"unsigned_from,omitempty"`
}

// MayBeSigned reports whether the first release, which kept the sign of a zero, may have sent value n.
func (d *Digest) MayBeSigned(n uint64) bool { return d.UnsignedFrom == 0 || n < d.UnsignedFrom }

// Summed returns what the Digest has taken in of the value numbered n.
func (d *Digest) Summed(n uint64, value []byte) []byte {
	if d.NamedFrom == 0 || n < d.NamedFrom || len(value) <= blob.LargeBytes {
		return value
	}
	return (&blob.Packer{PieceBytes: blob.PieceBytes}).Value(value).Append(nil)
}

// Add takes in the next saved value, in binary form.
func (d *Digest) Add(value []byte) {
	var scratch [sha256.Size]byte
	hash := sha256.New()
	hash.Write(binary.LittleEndian.AppendUint64(scratch[:0], d.Sum))
	hash.Write(value)
	d.Sum = binary.LittleEndian.Uint64(hash.Sum(scratch[:0]))
}

func (d *Digest) clone() *Digest {
	if d == nil {
		return nil
	}
	c := *d
	c.Marks, c.Eras = slices.Clone(d.Marks), slices.Clone(d.Eras)
	return &c
}

// SumAt returns what the Digest's Sum was after value n, if that is kept.
func (s *Sender) SumAt(n uint64) (sum uint64, kept bool) {
	switch mark := bits.TrailingZeros64(n); {
	case s.Digest == nil:
	case n == s.Cursor:
		return s.Digest.Sum, true
	case n == 1<<mark && mark < len(s.Digest.Marks):
		return s.Digest.Marks[mark], true
	}
	return 0, false
}

// Era is the type of a sender's values up to one of them.
type Era struct {
	// Type is empty if it is kept in the FormerTypes, under Tag.
	Type    string `json:"type"`
	Tag     uint32 `json:"tag,omitempty"`
	Through uint64 `json:"through"`
}

package blob

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// MaxBytes bounds a blob. It leaves room for the largest value as JSON, and for the largest program.
const MaxBytes = 4 * shape.MaxValueBytes

// ID names a blob. One with no Size stands for a blob that is lost for good.
type ID struct {
	Hash ident.Hash `json:"hash"`
	Size int        `json:"size"`
}

// Identify hashes a blob.
func Identify(data []byte) ID { return ID{ident.Sum(data), len(data)} }

// Append encodes the ID.
func (id ID) Append(dst []byte) []byte {
	return wire.AppendUints(wire.AppendBytes(dst, id.Hash[:]), uint64(id.Size))
}

// ReadID decodes what Append wrote.
func ReadID(r *wire.Reader) (id ID, ok bool) {
	n := copy(id.Hash[:], r.Bytes())
	id.Size = r.Small()
	return id, n == len(id.Hash) && id.Size <= MaxBytes && r.Err() == nil
}

// Ref stands for one value: Head, then a blob, then Tail. A value that is passed on with a small
// field changed therefore names the same blob.
type Ref struct {
	ID
	Head, Tail []byte
	// If Run is not 0, the blob is packed values, and the Ref stands for so many after the first Skip.
	Skip, Run int
	// Note is what its owner must know without the bytes.
	Note []byte
}

// Count is how many values the Ref stands for.
func (r Ref) Count() int { return max(r.Run, 1) }

// Bytes is about the size of those values.
func (r Ref) Bytes() int { return len(r.Head) + r.Size + len(r.Tail) }

// Append encodes the Ref. It starts with a zero, which no stored state, program or JSON does.
func (r Ref) Append(dst []byte) []byte {
	dst = wire.AppendUints(r.ID.Append(append(dst, 0)), uint64(r.Skip), uint64(r.Run))
	return append(wire.AppendBytes(wire.AppendBytes(dst, r.Head), r.Tail), r.Note...)
}

// AppendField adds the Ref to packed values, where any bytes can be a value and only a mark tells.
func (r Ref) AppendField(dst []byte) []byte { return wire.AppendMarked(dst, r.Append(nil)) }

// Read decodes what Append wrote.
func Read(data []byte) (ref Ref, ok bool) {
	if len(data) == 0 || data[0] != 0 {
		return ref, false
	}
	r := wire.NewReader(data[1:])
	ref.ID, ok = ReadID(&r)
	ref.Skip, ref.Run, ref.Head, ref.Tail, ref.Note = r.Small(), r.Small(), r.Bytes(), r.Bytes(), r.Rest()
	return ref, ok && r.Err() == nil
}

// First returns the Ref that packed values start with, if they do.
func First(values []byte) (Ref, bool) {
	r := wire.NewReader(values)
	if field, marked := r.Marked(); marked {
		return Read(field)
	}
	return Ref{}, false
}

// Stretches cuts packed values into each Ref alone and the plain values between, with how many each stands for.
func Stretches(values []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		count, rest := wire.SkipShort(values, len(values))
		start := 0
		for r := wire.NewReader(rest); r.More(); count++ {
			at := len(values) - len(r.Rest())
			field, marked := r.Marked()
			if !marked {
				continue
			}
			if ref, ok := Read(field); ok {
				end := len(values) - len(r.Rest())
				if count > 0 && !yield(count, values[start:at]) || !yield(ref.Count(), values[at:end]) {
					return
				}
				start, count = end, -1
			}
		}
		if count > 0 {
			yield(count, values[start:])
		}
	}
}

// Holds reports whether values are exactly count, none larger than limit, and with no run unless that is allowed.
func Holds(values []byte, count, limit int, runs bool) bool {
	if limit >= wire.ShortBytes {
		var short int
		short, values = wire.SkipShort(values, len(values))
		count -= short
	}
	r := wire.NewReader(values)
	for ; r.More(); count-- {
		field, marked := r.Marked()
		size := len(field)
		if marked {
			if ref, ok := Read(field); ok && ref.Run > 0 && !runs {
				return false
			} else if ok {
				count, size = count+1-ref.Count(), ref.Bytes()
			}
		}
		if size > limit {
			return false
		}
	}
	return count == 0 && r.Err() == nil
}

// AppendIDs adds the blobs that packed values name, and that ids lacks.
func AppendIDs(ids []ID, values []byte) []ID {
	for _, stretch := range Stretches(values) {
		if ref, ok := First(stretch); ok && !slices.Contains(ids, ref.ID) {
			ids = append(ids, ref.ID)
		}
	}
	return ids
}

// Expand returns the packed values that the Ref stands for, given its blob.
func (r Ref) Expand(data []byte) []byte {
	if r.Run > 0 {
		values := wire.Skip(data, r.Skip)
		return values[:len(values)-len(wire.Skip(values, r.Run))]
	}
	return slices.Concat(binary.AppendUvarint(nil, uint64(r.Bytes())), r.Head, data, r.Tail)
}

// Value is Expand for a Ref that stands for one value, without its length.
func (r Ref) Value(data []byte) []byte {
	if r.Run+len(r.Head)+len(r.Tail) == 0 {
		return data
	}
	in := wire.NewReader(r.Expand(data))
	return in.Bytes()
}

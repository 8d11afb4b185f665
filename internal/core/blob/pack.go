package blob

import (
	"encoding/binary"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// These are the sizes everywhere but in tests.
const (
	// PieceBytes is that of the pieces in which blobs travel.
	PieceBytes = 64 << 10
	// LargeBytes is that past which a value is a blob. It is more than a client's full batch of small values.
	LargeBytes  = LargePieces * PieceBytes
	LargePieces = 5
)

const (
	// A Ref carries up to 1/literalShare of a piece of its value.
	literalShare = 4
	// A blob of small values has about runPieces.
	runPieces = 16
)

// Blob is bytes and their name.
type Blob struct {
	ID
	Data []byte
}

// Packer replaces large values by Refs. It hashes them, so it is used off the loop.
type Packer struct {
	PieceBytes int
	// Blobs gathers what the Refs name. They share memory with the values.
	Blobs []Blob
}

// Large reports whether so many bytes are worth a blob.
func (p *Packer) Large(bytes int) bool { return bytes > LargePieces*p.PieceBytes }

// Whole names data as it is.
func (p *Packer) Whole(data []byte) Ref {
	p.Blobs = append(p.Blobs, Blob{Identify(data), data})
	return Ref{ID: p.Blobs[len(p.Blobs)-1].ID}
}

// Value names one value. If nearly all of it is one text, which is written after its length, the
// blob is that text alone. Other bytes that look so do no harm: any cut gives the value back.
func (p *Packer) Value(value []byte) Ref {
	literal := p.PieceBytes / literalShare
	for at := range min(literal, len(value)) {
		size, width := binary.Uvarint(value[at:])
		if from := at + width; width > 0 && size > 0 && size <= uint64(len(value)-from) && len(value)-int(size) <= literal {
			ref := p.Whole(value[from : from+int(size)])
			ref.Head, ref.Tail = value[:from], value[from+int(size):]
			return ref
		}
	}
	return p.Whole(value)
}

// Needed reports whether Packer.Values would change packed values, runs aside.
func Needed(values []byte, largeBytes int) bool {
	if largeBytes >= wire.ShortBytes {
		_, values = wire.SkipShort(values, len(values))
	}
	for r := wire.NewReader(values); r.More(); {
		if field, marked := r.Marked(); marked || len(field) > largeBytes {
			return true
		}
	}
	return false
}

// Values names the large ones among packed values, and with runs each large stretch of small
// ones. Whatever was marked before is not afterwards, so no client can forge a Ref.
func (p *Packer) Values(values []byte, runs bool) (packed []byte) {
	var run []byte
	count := 0
	endRun := func() {
		if runs && p.Large(len(run)) {
			ref := p.Whole(run)
			ref.Run, run = count, nil
			packed = ref.AppendField(packed)
		}
		packed, run, count = append(packed, run...), run[:0], 0
	}
	for value := range wire.Each(values) {
		if p.Large(len(value)) {
			endRun()
			packed = p.Value(value).AppendField(packed)
		} else if run, count = wire.AppendBytes(run, value), count+1; len(run) >= runPieces*p.PieceBytes {
			endRun()
		}
	}
	endRun()
	return packed
}

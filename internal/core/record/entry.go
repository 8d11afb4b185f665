package record

import (
	"fmt"
	"iter"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/klauspost/compress/s2"
)

const (
	// Only entries between these sizes are compressed. Smaller ones have no repeats, and larger
	// ones are a single value, which the replicas would then have to copy.
	leastPackedBytes = 256
	MostPackedBytes  = 1 << 20
	// An entry is padded to 1/mostShrinking of its size, so that a bound on bytes of log still
	// bounds the memory that applying them takes.
	mostShrinking = 8
)

// BeginEntry starts a log entry, to which records are added with wire.AppendBytes.
// Replicas keep their logs from keepFrom on, for a holder that is behind.
func BeginEntry(dst []byte, time int64, keepFrom uint64) []byte {
	return wire.AppendUints(wire.AppendBool(dst, false), uint64(time), keepFrom)
}

// PackEntry copies a finished entry to a borrowed buffer, compressed if that is worthwhile. An entry holds each
// value once for every host on its path, mostly unchanged, and every replica would be sent those
// repeats and write them.
func PackEntry(entry []byte) []byte {
	dst := wire.Borrow()
	if len(entry) < leastPackedBytes || len(entry) > MostPackedBytes {
		return append(wire.Grow(dst, len(entry)), entry...)
	}
	block := s2.Encode(wire.Grow(wire.Borrow(), s2.MaxEncodedLen(len(entry))), entry)
	defer wire.GiveBack(block)
	if len(block) > len(entry)-len(entry)/8 {
		return append(wire.Grow(dst, len(entry)), entry...)
	}
	dst = wire.AppendBytes(wire.AppendBool(wire.Grow(dst, len(block)+16), true), block)
	return append(dst, make([]byte, max(0, len(entry)/mostShrinking-len(block)))...)
}

// UnpackEntry returns what a packed entry holds, in a borrowed buffer, or nil if data is not packed.
func UnpackEntry(data []byte) ([]byte, error) {
	r := wire.NewReader(data)
	if !r.Bool() {
		return nil, nil
	}
	block := r.Bytes()
	size, err := s2.DecodedLen(block)
	if err != nil || size > MostPackedBytes {
		return nil, fmt.Errorf("%w: a compressed entry has no likely size", disk.ErrDamaged)
	}
	entry, err := s2.Decode(wire.Grow(wire.Borrow(), size), block)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", disk.ErrDamaged, err)
	}
	return entry, nil
}

func ReadEntry(entry []byte) (time int64, keepFrom uint64, records iter.Seq[[]byte]) {
	r := wire.NewReader(entry[1:])
	time, keepFrom = int64(r.Uint()), r.Uint()
	return time, keepFrom, wire.Each(r.Rest())
}

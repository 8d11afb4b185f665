package history

import (
	"bytes"
	"cmp"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A block of values has its first time, and then two compressed columns, since each compresses better alone:
// how much each gap between times differs from the gap before, and the lines of JSON. The extract of those
// lines, if there is one, comes before them in a frame that zstd skips.

// The options are constants, so neither can fail.
var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(2*runBytes),
			zstd.WithAllLitEntropyCompression(true), zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false))
		return e
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(2*maxValueBytes))
		return d
	})
)

// inOneBlock counts the first readings that are in order and within a day, as a block's must be. Only a step of the clock leaves any over.
func inOneBlock(readings []reading) int {
	n := 1
	for n < len(readings) && readings[n].at >= readings[n-1].at && readings[n].at-readings[0].at <= dayMillis {
		n++
	}
	return n
}

func packValues(readings []reading) ([]byte, error) {
	var times, lines []byte
	at, gap := readings[0].at, int64(0)
	for _, r := range readings {
		times, lines = wire.AppendInt(times, r.at-at-gap), append(append(lines, r.text...), '\n')
		at, gap = r.at, r.at-at
	}
	block := wire.AppendBytes(wire.AppendInt(nil, readings[0].at), compressor().EncodeAll(times, nil))
	extract, err := extractOf(readings)
	if extract != nil {
		frame := zstd.Header{Skippable: true, SkippableSize: uint32(len(extract))}
		block, err = frame.AppendTo(block)
		block = append(block, extract...)
	}
	return compressor().EncodeAll(lines, block), err
}

func firstTime(block []byte) int64 {
	in := wire.NewReader(block)
	return in.Int()
}

// unpacker reads blocks of values, in memory that it uses again.
type unpacker struct {
	// These are of the open block. Its lines are still compressed, and its extract is nil if it has none.
	times          []int64
	extract, lines []byte

	plain           []byte
	skipped, digits []int64
}

func (u *unpacker) open(block []byte) (err error) {
	in := wire.NewReader(block)
	at, gap := in.Int(), int64(0)
	if u.plain, err = decompressor().DecodeAll(in.Bytes(), u.plain[:0]); err != nil {
		return err
	}
	gaps := wire.NewReader(u.plain)
	for u.times = u.times[:0]; gaps.More(); u.times = append(u.times, at) {
		gap += gaps.Int()
		at += gap
	}
	var frame zstd.Header
	u.extract, u.lines = nil, in.Rest()
	rest, err := frame.DecodeAndStrip(u.lines)
	if err == nil && frame.Skippable {
		if uint64(frame.SkippableSize) > uint64(len(rest)) {
			return wire.ErrMalformed
		}
		u.extract = rest[:frame.SkippableSize]
	}
	return cmp.Or(in.Err(), gaps.Err(), err)
}

// each gives the open block's readings from since up to end. Their text is valid until the next block.
func (u *unpacker) each(since, end int64, visit func(reading) error) (err error) {
	if u.plain, err = decompressor().DecodeAll(u.lines, u.plain[:0]); err != nil {
		return err
	}
	rest := u.plain
	for _, at := range u.times {
		line, after, found := bytes.Cut(rest, []byte{'\n'})
		if rest = after; !found {
			return wire.ErrMalformed
		} else if since <= at && at < end {
			err = cmp.Or(err, visit(reading{at, line}))
		}
	}
	if len(rest) > 0 {
		return wire.ErrMalformed
	}
	return err
}

// count adds the open block's numbers from since up to end to a table.
func (u *unpacker) count(t *table, since, end int64) error {
	if u.extract == nil {
		return u.each(since, end, t.count)
	}
	return u.countExtract(t, since, end)
}

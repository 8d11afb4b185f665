package replica

import (
	"bytes"
	"crypto/sha256"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// span is the keys of an area from one up to another, or to the end if to is nil.
type span struct {
	from, to []byte
	// digest is that of what a replica holds in the span, or nil if it holds nothing.
	digest []byte
}

func (s span) bounds(area byte) (lo, hi []byte) {
	if lo = append([]byte{area}, s.from...); s.to == nil {
		return lo, []byte{area + 1}
	}
	return lo, append([]byte{area}, s.to...)
}

func (s span) deletion(area byte) disk.Change {
	lo, hi := s.bounds(area)
	return disk.Change{Key: lo, End: hi}
}

// measure returns the first part of a span that has about size bytes, with its digest and true size.
func (i *Image) measure(keys span, size int) (first span, measured int, err error) {
	pairs, next, err := i.chunk(keys, size)
	first = span{from: keys.from, to: keys.to}
	if next != nil {
		first.to = next
	}
	if len(pairs) > 0 {
		sum := sha256.Sum256(pairs)
		first.digest = sum[:]
	}
	return first, len(pairs), err
}

// appendHeld adds to a list of spans, in which each starts where the last ended.
func (s span) appendHeld(dst []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(dst, s.to), s.digest)
}

// readHeld returns spans that cover an area, even if the list does not.
func readHeld(in *wire.Reader) (held []span) {
	for from := []byte(nil); ; {
		s := span{from: from, to: orNil(in.Bytes()), digest: orNil(in.Bytes())}
		if bytes.Compare(s.to, from) <= 0 {
			s.to = nil
			return append(held, s)
		}
		held, from = append(held, s), s.to
	}
}

func orNil(field []byte) []byte {
	if len(field) == 0 {
		return nil
	}
	return field
}

// chunk is one write to the receiver of a snapshot.
type chunk struct {
	// stale, if set, is deleted first.
	stale *span
	pairs []byte
	// skipped is the size of what the receiver was found to have.
	skipped int
	last    bool
}

// idle reports whether the receiver would have nothing to do.
func (p *chunk) idle() bool { return p.stale == nil && len(p.pairs) == 0 && !p.last }

// next deals with the start of the spans that remain of a snapshot, and returns what remains then. It
// reads a chunk of about size bytes, unless the receiver has the first span, which it cut at spanBytes.
func (i *Image) next(spans []span, size, spanBytes int) (p chunk, rest []span, err error) {
	first := spans[0]
	if first.digest != nil {
		ours, measured, err := i.measure(first, spanBytes)
		if err != nil || bytes.Equal(ours.to, first.to) && bytes.Equal(ours.digest, first.digest) {
			return chunk{skipped: measured, last: len(spans) == 1}, spans[1:], err
		}
		p.stale = &first
	}
	var resume []byte
	if p.pairs, resume, err = i.chunk(first, size); resume != nil {
		spans[0] = span{from: resume, to: first.to}
		return p, spans, err
	}
	p.last = len(spans) == 1
	return p, spans[1:], err
}

func (p *chunk) append(dst []byte) []byte {
	dst = wire.AppendBool(wire.AppendBool(wire.AppendUints(dst, uint64(p.skipped)), p.last), p.stale != nil)
	if p.stale != nil {
		dst = wire.AppendBytes(wire.AppendBytes(dst, p.stale.from), p.stale.to)
	}
	return append(dst, p.pairs...)
}

func readChunk(in *wire.Reader) chunk {
	p := chunk{skipped: int(in.Uint()), last: in.Bool()}
	if in.Bool() {
		p.stale = &span{from: in.Bytes(), to: orNil(in.Bytes())}
	}
	p.pairs = in.Rest()
	return p
}

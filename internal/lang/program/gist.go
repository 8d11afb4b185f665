package program

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"hash/fnv"
	"io"
)

// gistSince is the first language whose components have a shape.Component.Gist.
const gistSince = 5

// senseSince is the first whose components have a Sense.
const senseSince = 7

// fingerprint makes a component's Config, Gist and Sense. What is written to it counts for the first two.
type fingerprint struct {
	whole, gist hash.Hash
	sense       hash.Hash64
}

func newFingerprint() *fingerprint { return &fingerprint{sha256.New(), sha256.New(), fnv.New64a()} }

// noteSense adds to what decides a block's results, and returns where to add more, if anywhere.
func (b *builder) noteSense(parts ...any) io.Writer {
	if b.config == nil {
		return nil
	}
	_, _ = fmt.Fprintln(b.config.sense, parts...) // a hash never fails
	return b.config.sense
}

func (f *fingerprint) Write(data []byte) (int, error) {
	f.gist.Write(data)
	return f.whole.Write(data)
}

package program

import (
	"crypto/sha256"
	"hash"
)

// gistSince is the first language whose components have a shape.Component.Gist.
const gistSince = 5

// fingerprint makes a component's Config and Gist. What is written to it counts for both.
type fingerprint struct{ whole, gist hash.Hash }

func newFingerprint() *fingerprint { return &fingerprint{sha256.New(), sha256.New()} }

func (f *fingerprint) Write(data []byte) (int, error) {
	f.gist.Write(data)
	return f.whole.Write(data)
}

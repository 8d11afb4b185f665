// Package ident holds the names by which Bodies, hosts and records are known.
//
// Each is a SHA-256 hash, and the zero value means none. Short is for messages, and never for comparing.
package ident

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// Hash is a SHA-256 digest. Its text form is hexadecimal.
type Hash [sha256.Size]byte

// Body identifies a Body: the hash of its first record.
type Body = Hash

// Key identifies a host: the hash of its public key in PKIX form.
type Key = Hash

// Sum hashes data.
func Sum(data []byte) Hash { return sha256.Sum256(data) }

// IsZero reports whether h is unset.
func (h Hash) IsZero() bool { return h == Hash{} }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Short is enough of h to tell it apart in a message.
func (h Hash) Short() string { return hex.EncodeToString(h[:6]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != 2*len(h) {
		return fmt.Errorf("an identity has %d hexadecimal digits, not %d", 2*len(h), len(text))
	}
	_, err := hex.Decode(h[:], text)
	return err
}

package seal

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

// Sealed bytes are a KeyID, the random part of a nonce, the ciphertext and its tag.
const (
	idBytes     = 8
	nonceBytes  = 16
	secretBytes = 32

	// Overhead is what sealing adds.
	Overhead = idBytes + nonceBytes + chacha20poly1305.Overhead
)

// These are all the ways in which opening fails.
var (
	ErrDamaged  = errors.New("sealed data is damaged, or out of its place")
	ErrNoKey    = errors.New("sealed data needs a key that is not at hand")
	ErrNotForUs = errors.New("the data was sealed for other keys")
	ErrUnproven = errors.New("a removed member could have sealed the data")
)

// KeyID names a Key, and says nothing about it.
type KeyID uint64

// KeyOf returns the name of the key that sealed something.
func KeyOf(sealed []byte) (KeyID, bool) {
	if len(sealed) < Overhead {
		return 0, false
	}
	return KeyID(binary.BigEndian.Uint64(sealed)), true
}

// Label says what sealed bytes are. They open under no other.
type Label struct {
	kind    byte
	numbers [4]uint64
}

// Entry labels an entry of the log.
func Entry(index, term uint64) Label { return Label{'e', [4]uint64{index, term}} }

// View labels a view.
func View(height uint64) Label { return Label{'v', [4]uint64{height}} }

// Base labels one part of a base. The upload tells two attempts at the same base apart, whose parts need not fit together.
func Base(index, term, upload, part uint64, last bool) Label {
	label := Label{'b', [4]uint64{index, term, upload, part}}
	if last {
		label.kind = 'B'
	}
	return label
}

func (l Label) bytes() []byte {
	encoded := append(make([]byte, 0, 1+8*len(l.numbers)), l.kind)
	for _, number := range l.numbers {
		encoded = binary.BigEndian.AppendUint64(encoded, number)
	}
	return encoded
}

// Key seals for one Body and one Audience.
type Key struct {
	id     KeyID
	cipher cipher.AEAD
	random func() uint64
}

// Draw makes a key, and the envelope that opens it. Nobody must be able to foresee random.
func Draw(body ident.Body, to Audience, random func() uint64) (*Key, Envelope) {
	secret := appendRandom(nil, secretBytes, random)
	key := keyFrom(body, secret)
	key.random = random
	var proofs [][]byte
	for _, countersign := range to.Countersigns {
		proofs = append(proofs, proofOf(secret, countersign))
	}
	return key, wrap(body, key.id, secret, to, proofs)
}

// keyFrom binds a key to its Body, and its name to the key.
func keyFrom(body ident.Body, secret []byte) *Key {
	name := derive(secret, "key name", body[:])
	return &Key{
		id:     KeyID(binary.BigEndian.Uint64(name)),
		cipher: must(chacha20poly1305.NewX(derive(secret, "key", body[:]))),
	}
}

// ID returns the key's name.
func (k *Key) ID() KeyID { return k.id }

// Seal appends plain to dst, sealed. The two must not overlap.
func (k *Key) Seal(dst []byte, at Label, plain []byte) []byte {
	dst = binary.BigEndian.AppendUint64(dst, uint64(k.id))
	dst = appendRandom(dst, nonceBytes, k.random)
	return k.cipher.Seal(dst, padded(dst[len(dst)-nonceBytes:]), plain, at.bytes())
}

func (k *Key) open(at Label, sealed []byte) ([]byte, error) {
	nonce, text := sealed[idBytes:idBytes+nonceBytes], sealed[idBytes+nonceBytes:]
	plain, err := k.cipher.Open(nil, padded(nonce), text, at.bytes())
	if err != nil {
		return nil, ErrDamaged
	}
	return plain, nil
}

func padded(nonce []byte) []byte {
	whole := make([]byte, chacha20poly1305.NonceSizeX)
	copy(whole, nonce)
	return whole
}

func appendRandom(dst []byte, bytes int, random func() uint64) []byte {
	for range bytes / 8 {
		dst = binary.BigEndian.AppendUint64(dst, random())
	}
	return dst
}

// derive returns a secret for one purpose, from which no other can be told.
func derive(secret []byte, purpose string, context []byte) []byte {
	return must(hkdf.Key(sha256.New, secret, context, "bodyline seal: "+purpose, secretBytes))
}

// must is for calls that fail only on arguments of the wrong length.
func must[T any](result T, err error) T {
	if err != nil {
		panic(err)
	}
	return result
}

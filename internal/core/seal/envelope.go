package seal

import (
	"bytes"
	"crypto/hpke"
	"encoding/binary"
	"io"
	"slices"

	"filippo.io/age"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Envelope is a KeyID, a file of age for the recipients, a wrap for each member, and a proof of each countersign. It names none of them.
// HPKE and age draw their own passing keys, which change its bytes and never its length.
type Envelope []byte

// ID returns the name of the key inside.
func (e Envelope) ID() (KeyID, bool) {
	if len(e) < idBytes {
		return 0, false
	}
	return KeyID(binary.BigEndian.Uint64(e)), true
}

// proofBytes tells a proof from a wrap, which is longer.
const proofBytes = 16

// proofOf is bound to the key's secret, so it is of no use in an envelope of another.
func proofOf(secret []byte, countersign ident.Hash) []byte {
	return derive(secret, "countersign", countersign[:])[:proofBytes]
}

// proofs returns those of an envelope that has an ID.
func (e Envelope) proofs() (proofs [][]byte) {
	r := wire.NewReader(e[idBytes:])
	for r.Bytes(); r.More() && r.Err() == nil; {
		if item := r.Bytes(); len(item) == proofBytes {
			proofs = append(proofs, item)
		}
	}
	return proofs
}

// wrap leaves out a reader or recipient that is no key, since nobody has its private half.
func wrap(body ident.Body, id KeyID, secret []byte, to Audience, proofs [][]byte) Envelope {
	e := binary.BigEndian.AppendUint64(nil, uint64(id))
	e = wire.AppendBytes(e, wrapForRecipients(secret, to.Recipients))
	for _, reader := range to.Members {
		if wrapped := wrapForMember(body, secret, reader); wrapped != nil {
			e = wire.AppendBytes(e, wrapped)
		}
	}
	for _, proof := range proofs {
		e = wire.AppendBytes(e, proof)
	}
	return e
}

func wrapForRecipients(secret []byte, keys []string) []byte {
	var recipients []age.Recipient
	for _, key := range keys {
		recipient, err := age.ParseX25519Recipient(key)
		if err != nil {
			continue
		}
		// A point of low order parses, and would fail the file for all.
		if _, err := recipient.Wrap(make([]byte, 16)); err == nil {
			recipients = append(recipients, recipient)
		}
	}
	if len(recipients) == 0 {
		return nil
	}
	var file bytes.Buffer
	w := must(age.Encrypt(&file, recipients...))
	must(w.Write(secret))
	must(0, w.Close())
	return file.Bytes()
}

func wrapForMember(body ident.Body, secret, reader []byte) []byte {
	if len(reader) != ReaderBytes {
		return nil
	}
	public, err := kem.NewPublicKey(reader[:secretBytes])
	if err != nil {
		return nil
	}
	wrapped, _ := hpke.Seal(public, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), wrapInfo(body, reader[secretBytes:]), secret)
	return wrapped
}

func wrapInfo(body ident.Body, pass []byte) []byte {
	return slices.Concat([]byte("bodyline seal: wrap"), body[:], pass)
}

// unwrap returns the secret in an envelope that has an ID.
func (e Envelope) unwrap(body ident.Body, own Opener, backup []age.Identity) ([]byte, error) {
	r := wire.NewReader(e[idBytes:])
	file := r.Bytes()
	for own.private != nil && r.More() {
		secret, err := hpke.Open(own.private, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), wrapInfo(body, own.pass), r.Bytes())
		if err == nil {
			return secret, nil
		}
	}
	if r.Err() != nil {
		return nil, ErrDamaged
	}
	plain, err := age.Decrypt(bytes.NewReader(file), backup...)
	if err != nil {
		return nil, ErrNotForUs
	}
	secret, err := io.ReadAll(plain)
	if err != nil {
		return nil, ErrDamaged
	}
	return secret, nil
}

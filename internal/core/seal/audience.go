package seal

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
)

var kem = hpke.DHKEM(ecdh.X25519())

// ReaderBytes is the length of a member's Reader: a public key, and then a pass.
const ReaderBytes = 2 * secretBytes

// Opener is a member's private half. The zero Opener opens nothing.
type Opener struct {
	private hpke.PrivateKey
	// pass goes into each wrap. Anybody could wrap a key of their own to a public key, but only the home knows this.
	pass []byte
}

// OpenerOf derives an Opener from a host's private key, so that the host has nothing more to keep.
func OpenerOf(identity []byte) Opener {
	return Opener{
		private: must(kem.DeriveKeyPair(derive(identity, "member's key", nil))),
		pass:    derive(identity, "member's pass", nil),
	}
}

// Reader is what the home needs in order to seal for this member: its view.Member.SealKey.
func (o Opener) Reader() []byte {
	if o.private == nil {
		return nil
	}
	return slices.Concat(o.private.PublicKey().Bytes(), o.pass)
}

// Audience is everybody who can open a key.
type Audience struct {
	// Members has the Reader of each.
	Members [][]byte
	// Recipients are public keys of age.
	Recipients []string
	// Countersigns are the secrets of which the envelope proves that its maker knows them; see Ring.Require.
	Countersigns []ident.Hash
}

// AudienceOf returns the members at home that have given a Reader, and the backup keys.
func AudienceOf(v *view.View) Audience {
	audience := Audience{Recipients: v.BackupKeys(), Countersigns: v.Countersigns}
	for i := range v.Members {
		if m := &v.Members[i]; m.SealKey != nil && !m.Remote {
			audience.Members = append(audience.Members, m.SealKey)
		}
	}
	return audience
}

// Covers reports whether all of b can open what was sealed for a.
func (a Audience) Covers(b Audience) bool {
	for _, reader := range b.Members {
		if !slices.ContainsFunc(a.Members, func(r []byte) bool { return bytes.Equal(r, reader) }) {
			return false
		}
	}
	for _, recipient := range b.Recipients {
		if !slices.Contains(a.Recipients, recipient) {
			return false
		}
	}
	return true
}

// Equal reports whether both have the same countersigns, and the same readers in any order.
func (a Audience) Equal(b Audience) bool {
	return a.Covers(b) && b.Covers(a) && slices.Equal(a.Countersigns, b.Countersigns)
}

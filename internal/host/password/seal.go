package password

import (
	"crypto/ecdh"
	"crypto/hpke"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Quick returns the quick hash of a user's password. It may be stored only in a seal.
func Quick(user *record.BrokerUser, password []byte) []byte {
	return stretch(password, user.Stamp, quickRounds)[:16]
}

// Key opens one host's seals.
type Key struct{ private hpke.PrivateKey }

var kem = hpke.DHKEM(ecdh.X25519())

// NewKey makes a Key that is only ever in memory, so that no disk opens a seal. The other hosts seal for it again after each start.
func NewKey() Key {
	private, err := kem.GenerateKey()
	if err != nil {
		panic(err) // The system has no randomness.
	}
	return Key{private}
}

// Public is the host's view.Member.MQTTKey.
func (k Key) Public() []byte { return k.private.PublicKey().Bytes() }

// Open returns a user's quick hash, or nil if that is not sealed for this host.
func (k Key) Open(user *record.BrokerUser) []byte {
	quick, _ := hpke.Open(k.private, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), user.Stamp, user.Seals[tag(k.Public())])
	return quick
}

func tag(public []byte) string { return ident.Sum(public).Short() }

// Readers has the public keys of the members that get seals, by the names of those seals.
type Readers map[string]string

// ReadersIn returns a Body's present Readers.
func ReadersIn(v *view.View) Readers {
	readers := Readers{}
	for _, member := range v.Members {
		if member.MQTTKey != nil && member.Works() {
			readers[tag(member.MQTTKey)] = string(member.MQTTKey)
		}
	}
	return readers
}

// Have reports whether a user has seals for these readers, and no others.
func (r Readers) Have(user *record.BrokerUser) bool {
	for name := range r {
		if user.Seals[name] == nil {
			return false
		}
	}
	return len(user.Seals) == len(r)
}

// Lost reports whether a user has seals, and none for these readers.
func (r Readers) Lost(user *record.BrokerUser) bool {
	for name := range r {
		if user.Seals[name] != nil {
			return false
		}
	}
	return len(user.Seals) > 0
}

// Seal returns the seals that a user with this quick hash should have. It makes only those that are missing.
func (r Readers) Seal(user *record.BrokerUser, quick []byte) map[string][]byte {
	seals := map[string][]byte{}
	for name, encoded := range r {
		if seal := user.Seals[name]; seal != nil {
			seals[name] = seal
		} else if public, err := kem.NewPublicKey([]byte(encoded)); err == nil {
			seals[name], _ = hpke.Seal(public, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), user.Stamp, quick) // Without it, that host checks the slow hash.
		}
	}
	return seals
}

package seal

import (
	"crypto/hmac"
	"slices"

	"filippo.io/age"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

// Ring has the keys of the envelopes that it has opened.
type Ring struct {
	body   ident.Body
	own    Opener
	backup []age.Identity
	keys   map[KeyID]*Key
	// required is zero if no countersign is.
	required ident.Hash
}

// NewRing returns a Ring for a member, or for an owner with backup keys. Only a member can tell that an envelope is the home's.
func NewRing(body ident.Body, own Opener, backup ...age.Identity) *Ring {
	return &Ring{body: body, own: own, backup: backup, keys: map[KeyID]*Key{}}
}

// Require has the Ring open only envelopes that prove a countersign, and forget the keys that it took under another.
// A member that was removed before that was drawn can neither make such an envelope nor open one.
func (r *Ring) Require(countersign ident.Hash) {
	if r.required != countersign {
		r.required = countersign
		clear(r.keys)
	}
}

// Has reports whether the Ring has a key.
func (r *Ring) Has(id KeyID) bool { return r.keys[id] != nil }

// Add opens an envelope, unless its key is here already.
func (r *Ring) Add(e Envelope) error {
	id, ok := e.ID()
	if !ok {
		return ErrDamaged
	}
	if r.Has(id) {
		return nil
	}
	secret, err := e.unwrap(r.body, r.own, r.backup)
	if err != nil {
		return err
	}
	key := keyFrom(r.body, secret)
	if key.id != id {
		return ErrDamaged
	}
	if !r.required.IsZero() {
		due := proofOf(secret, r.required)
		if !slices.ContainsFunc(e.proofs(), func(proof []byte) bool { return hmac.Equal(proof, due) }) {
			return ErrUnproven
		}
	}
	r.keys[id] = key
	return nil
}

// Rewrap returns an envelope of the same key for another audience. The member must be able to open the first.
// It keeps the proofs and adds none, since a removed member may know the key.
func Rewrap(body ident.Body, e Envelope, own Opener, to Audience) (Envelope, error) {
	id, ok := e.ID()
	if !ok {
		return nil, ErrDamaged
	}
	secret, err := e.unwrap(body, own, nil)
	if err != nil {
		return nil, err
	}
	if keyFrom(body, secret).id != id {
		return nil, ErrDamaged
	}
	return wrap(body, id, secret, to, e.proofs()), nil
}

// Open returns what was sealed under a label.
func (r *Ring) Open(at Label, sealed []byte) ([]byte, error) {
	id, ok := KeyOf(sealed)
	if !ok {
		return nil, ErrDamaged
	}
	if !r.Has(id) {
		return nil, ErrNoKey
	}
	return r.keys[id].open(at, sealed)
}

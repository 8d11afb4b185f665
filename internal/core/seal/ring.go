package seal

import (
	"filippo.io/age"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

// Ring has the keys of the envelopes that it has opened.
type Ring struct {
	body   ident.Body
	own    Opener
	backup []age.Identity
	keys   map[KeyID]*Key
}

// NewRing returns a Ring for a member, or for an owner with backup keys. Only a member can tell that an envelope is the home's.
func NewRing(body ident.Body, own Opener, backup ...age.Identity) *Ring {
	return &Ring{body: body, own: own, backup: backup, keys: map[KeyID]*Key{}}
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
	r.keys[id] = key
	return nil
}

// Rewrap returns an envelope of the same key for another audience. The member must be able to open the first.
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
	return wrap(body, id, secret, to), nil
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

package depot

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blind"
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Home is a member's side of the sealed blobs, if it is not blind itself.
type Home struct {
	member *local.Facts
	// owner sends messages of msg.KindSealedBlobs, and needs no blob.
	owner blob.Owner
	// sealed has no disk, and only one peer. It is nil until a blind holder has been met.
	sealed *blob.Store
	// holder is that one while it is in touch, and otherwise zero.
	holder  ident.Key
	supply  *Supply
	rescues []*rescue
}

// rescue is the fetch of a blob that nobody at home has.
type rescue struct {
	id, name blob.ID
	secret   seal.Secret
	fetch    *blob.Fetch
	// opening is set from when the bytes have come, and failed if they did not open.
	opening, failed bool
}

// NewHome returns a Home that has met no blind holder.
func NewHome(m *local.Facts, owner blob.Owner) *Home { return &Home{member: m, owner: owner} }

func (h *Home) sealedStore() *blob.Store {
	if h.sealed == nil {
		tuning := h.member.Tuning
		files := blob.Files{PieceBytes: tuning.PieceBytes, Matches: blind.BlobMatches}
		h.sealed, _ = blob.Open(blob.Config{Owner: h.owner, Files: files, FlightBytes: tuning.FlightBytes}) // Only a disk can fail.
	}
	return h.sealed
}

// Meet says that messages to and from a blind holder now arrive.
func (h *Home) Meet(holder ident.Key) {
	if h.holder != holder {
		h.Lose(h.holder)
		h.holder = holder
		h.sealedStore().Meet(holder)
	}
}

// Lose ends Meet.
func (h *Home) Lose(holder ident.Key) {
	if h.sealed != nil && h.holder == holder {
		h.holder = ident.Key{}
		h.sealed.Lose(holder)
	}
}

// Receive takes a message from a blind holder's Store.
func (h *Home) Receive(from ident.Key, in *wire.Reader) {
	h.Meet(from)
	h.sealed.Receive(from, in)
}

// Gain follows the blobs that have come into use in the member's saved state.
func (h *Home) Gain(uses []ledger.Use) {
	if h.supply != nil {
		h.supply.gain(uses)
	}
}

// MayHave reports whether the blind holder is in touch, and has not said that it lacks a blob.
func (h *Home) MayHave(id blob.ID) bool {
	if h.member.View().BlobSecret().IsZero() || h.holder.IsZero() {
		return false
	}
	r := h.rescueOf(id)
	return r == nil || !r.failed && !h.sealed.Starved(r.name)
}

// secretOf gives a former secret only for a blob that is known to have it, since a name under that tells a removed member which blob is meant.
// A member that does not know gets such a blob from a holder at home, once that has rescued it.
func (h *Home) secretOf(id blob.ID) seal.Secret {
	if saved := h.member.Saved(); saved != nil && saved.NeedsBlob(id) && !saved.View.BlobSecret().IsZero() {
		return seal.Secret(saved.BlobSecret(id))
	}
	return seal.Secret(h.member.View().BlobSecret())
}

func (h *Home) rescueOf(id blob.ID) *rescue {
	if i := slices.IndexFunc(h.rescues, func(r *rescue) bool { return r.id == id }); i >= 0 {
		return h.rescues[i]
	}
	return nil
}

// Poll follows that of the member's own Store.
func (h *Home) Poll() {
	if h.sealed == nil {
		return
	}
	var wanted []blob.ID
	if !h.member.View().BlobSecret().IsZero() && !h.holder.IsZero() {
		wanted = h.member.Blobs.Unserved()
	}
	h.rescues = slices.DeleteFunc(h.rescues, func(r *rescue) bool {
		over := r.secret != h.secretOf(r.id) || !slices.Contains(wanted, r.id)
		if over {
			r.fetch.Cancel()
		}
		return over
	})
	for _, id := range wanted {
		if h.rescueOf(id) == nil {
			secret := h.secretOf(id)
			name := blind.BlobName(secret, id)
			h.rescues = append(h.rescues, &rescue{id: id, name: name, secret: secret, fetch: h.sealed.Fetch(name)})
		}
	}
	h.sealed.ShareBytes = h.member.Blobs.ShareBytes
	h.sealed.Poll()
	for _, r := range h.rescues {
		if r.fetch.Data != nil && !r.opening {
			h.open(r)
		}
	}
}

func (h *Home) open(r *rescue) {
	r.opening = true
	sealed := r.fetch.Data
	var data []byte
	var err error
	h.owner.Go(func() { data, err = blind.OpenBlob(r.secret, r.id, sealed) }, func() {
		if r.failed, r.fetch.Data = err != nil, nil; r.failed {
			h.member.Env.Log("the remote holder's copy of a large value does not open", "blob", r.id.Hash.Short())
			h.member.WakeAt(h.member.Now)
			return
		}
		h.rescues = slices.DeleteFunc(h.rescues, func(other *rescue) bool { return other == r })
		h.member.Blobs.Hold([]blob.Blob{{ID: r.id, Data: data}})()
	})
}

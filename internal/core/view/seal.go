package view

import "github.com/hearthnet/bodyline/internal/core/ident"

// BlobSecret returns that under which new blobs are sealed for a blind holder, or zero.
func (v *View) BlobSecret() ident.Hash {
	if m := v.find(func(m *Member) bool { return !m.BlobSecret.IsZero() }); m != nil {
		return m.BlobSecret
	}
	return ident.Hash{}
}

package view

import "github.com/hearthnet/bodyline/internal/core/ident"

// BlobSecret returns that under which new blobs are sealed for a blind holder, or zero.
func (v *View) BlobSecret() ident.Hash {
	if m := v.find(func(m *Member) bool { return !m.BlobSecret.IsZero() }); m != nil {
		return m.BlobSecret
	}
	return ident.Hash{}
}

// CountersignVersion is the first in which a leader draws Countersigns.
const CountersignVersion = 7

// Countersign returns the newest, or zero.
func (v *View) Countersign() ident.Hash {
	if len(v.Countersigns) == 0 {
		return ident.Hash{}
	}
	return v.Countersigns[len(v.Countersigns)-1]
}

package view

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

const maxForebears = 32

// Ancestry lists the Bodies from which this one was recovered, directly or not, nearest first.
func (v *View) Ancestry() []ident.Body {
	if v.Ancestor.IsZero() {
		return nil
	}
	return slices.Concat([]ident.Body{v.Ancestor}, v.Forebears)
}

// DescendsFrom reports whether a Body is in the Ancestry.
func (v *View) DescendsFrom(id ident.Body) bool { return slices.Contains(v.Ancestry(), id) }

// BodyAt returns this Body or the one in its Ancestry that had an epoch.
func (v *View) BodyAt(epoch uint64) ident.Body {
	if v.Inherited == 0 || epoch > v.Inherited {
		return v.Body
	}
	id := v.Ancestor
	for i, last := range v.ForebearsEpochs {
		if epoch <= last {
			id = v.Forebears[i]
		}
	}
	return id
}

// HeirsForebears returns the Forebears and ForebearsEpochs of a Body that is recovered from this one.
func (v *View) HeirsForebears() ([]ident.Body, []uint64) {
	ancestry := v.Ancestry()
	if ancestry == nil {
		return nil, nil
	}
	epochs := slices.Concat([]uint64{v.Inherited}, v.ForebearsEpochs)
	return ancestry[:min(len(ancestry), maxForebears)], epochs[:min(len(epochs), maxForebears)]
}

package view

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/version"
)

const (
	forebearsVersion = 5
	maxForebears     = 32
)

// Ancestry lists the Bodies from which this one was recovered, directly or not, nearest first.
func (v *View) Ancestry() []ident.Body {
	if v.Ancestor.IsZero() {
		return nil
	}
	return slices.Concat([]ident.Body{v.Ancestor}, v.Forebears)
}

// DescendsFrom reports whether a Body is in the Ancestry.
func (v *View) DescendsFrom(id ident.Body) bool { return slices.Contains(v.Ancestry(), id) }

// HeirsForebears returns the Forebears of a Body that is recovered from this one, and starts at the given version.
func (v *View) HeirsForebears(at version.Number) []ident.Body {
	if at < forebearsVersion {
		return nil
	}
	ancestry := v.Ancestry()
	return ancestry[:min(len(ancestry), maxForebears)]
}

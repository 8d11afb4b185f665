package handover

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/shape"
)

// A new twin takes over readers of its join, so it starts as a copy of that: with the same values waiting, and the same
// present values due. See journal/bugs/new-twin-starts-empty.md.

// IsNewTwin reports whether component c is the twin of a join that had none. was is what Match gave.
func IsNewTwin(after []shape.Component, was []int, c int) bool {
	return after[c].Twin && was[c] == None
}

// WithTwins returns what Match gave, but with each new twin continuing the same component as its join.
func WithTwins(after []shape.Component, was []int) []int {
	all := slices.Clone(was)
	for c := range all {
		if IsNewTwin(after, was, c) {
			all[c] = was[c-1]
		}
	}
	return all
}

// Package keepsake holds large results from one of a member's runners to the next.
//
// A plan throws away a large value that is still on its way to the holders. Its transfer carries on only if
// it is made again byte for byte, which a kind that draws on chance would not do. So such a call is not made again.
package keepsake

import (
	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// Box has the last large result of each component that runs apart, has no timers, and did not
// read the time. On the same state, any one result of such a call is as good as another, if none has been saved.
type Box map[int]*Result

// MostBytes bounds them all.
const MostBytes = 2 * shape.MaxValueBytes

// Result never changes once it is made, since an errand reads it.
type Result struct {
	Occasion
	// Read lists the keys that the call loaded.
	Read  []string
	Bytes int
	deeds []func(component.Context) error
}

// Occasion is all that the call depended on.
type Occasion struct {
	Program, Value, State ident.Hash
	Edge                  int
	Seq                   uint64
}

// Keep replaces a component's result. Those that are there already stay, so that some transfer always ends.
func (b Box) Keep(c int, made *Result) {
	delete(b, c)
	bytes := made.Bytes
	for _, other := range b {
		bytes += other.Bytes
	}
	if b != nil && bytes <= MostBytes {
		b[c] = made
	}
}

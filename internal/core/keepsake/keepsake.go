// Package keepsake holds slow and large results from one of a member's runners to the next.
//
// A call that takes longer than plans last would otherwise never end.
// A plan also throws away a large value that is still on its way to the holders. Its transfer carries on only if
// it is made again byte for byte, which a kind that draws on chance would not do. So such a call is not made again.
package keepsake

import (
	"math"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// Box has the last such result of each component that runs apart.
// On the same Occasion, any one result of a call is as good as another, if none has been saved.
type Box map[int]*Result

// MostBytes bounds them all.
const MostBytes = 2 * shape.MaxValueBytes

// MostAge is how long a result that depends on the time may be repeated. In that time the largest value crosses a link of 0.25 Mbit/s.
const MostAge = 10 * time.Minute

// Result never changes once it is made, since an errand reads it.
type Result struct {
	Occasion
	// Moment is nil unless the call read the time, or its component has timers.
	Moment *Moment
	// Read lists the keys that the call loaded, and State is their SumOfState.
	Read  []string
	State ident.Hash
	// Err is why the call failed, if it did.
	Err   error
	Bytes int
	deeds []func(component.Context) error
}

// Moment places a call that followed a saved Version of its component's account. If a later runner
// starts from the same one, no call has come between: the timers are the same, and none has seen a later time.
type Moment struct {
	Version, Epoch uint64
	Now            int64
}

// NoVersion is that of a call which followed others of its errand. Its Result only marks it as one to make first.
const NoVersion = math.MaxUint64

// FirstCall stands for the Edge of a component's first call after a deploy.
const FirstCall = -1

// Occasion is what any call depends on, besides state. For a timer's, Value is the hash of its name, and Seq is 0.
type Occasion struct {
	Program, Value ident.Hash
	Edge           int
	Seq            uint64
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

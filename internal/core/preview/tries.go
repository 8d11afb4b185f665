package preview

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Finishing is how long a deploy tries again, for the old program to finish the values that it would upset.
const Finishing = 3 * time.Second

// Tries remembers when a deploy that is still being tried began. Values that have entered since are not from before it.
type Tries struct {
	program ident.Hash
	began   view.Noted
}

// join returns the time of the first try of a program, or 0 if this is that.
func (t *Tries) join(b *judge.Metadata, program ident.Hash) int64 {
	began := b.Corrected(t.began)
	if t.program == program && time.Duration(b.Corrected(b.Now())-began) <= Finishing {
		return began
	}
	*t = Tries{program, b.Now()}
	return 0
}

// end forgets a deploy that has nothing more to wait for.
func (t *Tries) end(changes []record.Change) {
	if !slices.ContainsFunc(changes, func(c record.Change) bool { return c.Unfinished }) {
		t.forget()
	}
}

// forget has the next try count as the first.
func (t *Tries) forget() { *t = Tries{} }

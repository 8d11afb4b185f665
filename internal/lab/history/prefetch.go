package history

import "github.com/hearthnet/bodyline/internal/core/prefetch"

// A process that checks many Bodies finds each one's senders and outputs out of the cache, so it asks for all as a wave begins.

// mostFetched senders or outputs are.
const mostFetched = 64

// waves tells when one begins, which is when a sender or an output has its turn again.
type waves uint32

// begins takes the wave of its last turn.
func (w *waves) begins(last *waves) (again bool) {
	if again = *last == *w; again {
		*w++
	}
	*last = *w
	return again
}

func (c *Checker) fetchSenders() {
	const newest = 64
	senders := c.senders[:min(len(c.senders), mostFetched)]
	for _, s := range senders {
		prefetch.One(s)
	}
	for _, s := range senders {
		prefetch.Slice(s.notes[max(len(s.notes)-newest, 0):min(len(s.notes)+8, cap(s.notes))])
	}
}

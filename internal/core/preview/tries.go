package preview

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
)

// Finishing is how long a deploy tries again, for the old program to finish the values that it would upset.
const Finishing = 3 * time.Second

// Tries are those of one deploy or dry run, as the host that makes them sees them.
type Tries struct {
	// Confirmed has the components that the owner has been asked about.
	Confirmed []string
	// Frontier goes with the next try.
	Frontier *record.Frontier
	spent    time.Duration
	// closed is the most streams that any frontier has had.
	closed int
}

// Again takes the outcome of a try and how long that took, and tells whether to make another, after what pause.
// A try that has moved the frontier earns one however late it is, which can happen only once for each stream.
func (t *Tries) Again(outcome record.Result, took time.Duration) (pause time.Duration, again bool) {
	pause = max(4*took, Finishing/100) // which leaves the leader most of its time, however large the program is
	t.spent, t.Frontier = t.spent+took+pause, outcome.Frontier
	moved := t.Frontier != nil && len(t.Frontier.Last) > t.closed
	if moved {
		t.closed = len(t.Frontier.Last)
	}
	return pause, (moved || t.spent <= Finishing) &&
		slices.ContainsFunc(outcome.Changes, func(c record.Change) bool { return c.Unfinished && !slices.Contains(t.Confirmed, c.Component) })
}

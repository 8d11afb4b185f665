package limits

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// Lull holds back some inputs for a moment, so that a deploy can find their paths empty. Its zero value holds none.
type Lull struct {
	inputs map[int]bool
	// The deploy has waited from since, and was last checked at askedAt. The lull ends at until.
	since, askedAt, until time.Duration
}

// Ask follows each check of a deploy, with the components whose values that waits for.
func (l *Lull) Ask(inputs map[int]bool, now time.Duration) {
	if len(inputs) == 0 {
		*l = Lull{}
		return
	}
	if l.askedAt == 0 || now-l.askedAt > timing.CreditPatience {
		l.since = now
	}
	// Most paths soon empty by themselves. After a lull that did not help, the inputs have a longer turn.
	if l.askedAt = now; now >= l.since+timing.DeployLull/2 && (l.until == 0 || now >= l.until+timing.CreditPatience) {
		l.inputs, l.until = inputs, now+timing.DeployLull
	}
}

// Until is when an input may take values again.
func (l *Lull) Until(input int) time.Duration {
	if !l.inputs[input] {
		return 0
	}
	return l.until
}

package schedule

import (
	"cmp"
	"time"
)

const (
	// A loop forgets half of the time that it has given a task in each halfLife.
	halfLife = 200 * time.Millisecond
	// When a loop has too little time, each class may have precedence times as much as the next.
	precedence = 8

	// Beside Bodies at work, one that catches up rests after a turn of over longTurn, restPerTurn
	// times as long. Turns take longer on a machine that other processes starve, so that helps theirs too.
	longTurn    = 5 * time.Millisecond
	restPerTurn = 3
	longestRest = 300 * time.Millisecond
	// A task is a hog if its last turn took over hogTurn.
	hogTurn = 10 * time.Millisecond
	// The budget lapses when no undisturbed Body has had a turn for companyTime.
	companyTime = time.Second
)

// class is a task's claim on its loop.
type class int

const (
	recovering class = iota
	working
	catchingUp
)

// account is what a task has had of its loop's time, and what it is entitled to.
type account struct {
	mending, behind bool

	// used is right as of era, which counts half-lives.
	used, era time.Duration
	restUntil time.Duration
	lastTurn  time.Duration
	// queuedAt is when the first round began that has yet to give it a turn, or 0.
	queuedAt time.Duration

	// These hold for one round, in which the least rank goes first.
	class class
	rank  time.Duration
}

// rate prepares for a round that begins at the given time. Waiting pays off what was used:
// otherwise small turns fill a busy loop, and a task waits the longer the more it has to do.
func (a *account) rate(at time.Duration) {
	era := at / halfLife
	a.used, a.era = a.used>>max(era-a.era, 0), era
	a.queuedAt = cmp.Or(a.queuedAt, at)
	waited := at - a.queuedAt
	switch {
	case a.mending:
		a.class, a.rank = recovering, a.used/precedence-waited*precedence
	case a.behind:
		a.class, a.rank = catchingUp, a.used*precedence-waited
	default:
		a.class, a.rank = working, a.used-waited
	}
}

func (a *account) hog() bool { return a.lastTurn > hogTurn }

// SetNeed says whether the Body is waiting on this host for a leader, a plan or a holder, and
// whether its member is only catching up.
func (a *account) SetNeed(mending, behind bool) { a.mending, a.behind = mending, behind }

// budget holds catching up back while a loop has undisturbed Bodies to serve.
type budget struct {
	// worked is the last task to have had a turn as one of those.
	worked   *account
	workedAt time.Duration
	// restUntil keeps hogs from following each other, so that a value gets several hops between two.
	restUntil time.Duration
}

func (b *budget) binds(a *account, at time.Duration) bool {
	return a.class == catchingUp && b.worked != a && at-b.workedAt < companyTime
}

// due is when a task that the budget binds may next have a turn.
func (b *budget) due(a *account) time.Duration {
	if a.hog() {
		return max(a.restUntil, b.restUntil)
	}
	return a.restUntil
}

// charge notes a turn.
func (b *budget) charge(a *account, began, ended time.Duration) {
	took := ended - began
	a.used, a.lastTurn, a.queuedAt = a.used+took, took, 0
	if a.class == working {
		b.worked, b.workedAt = a, ended
	} else if took > longTurn && b.binds(a, began) {
		if a.restUntil = ended + min(restPerTurn*took, longestRest); a.hog() {
			b.restUntil = ended + min(took, longestRest)
		}
	}
}

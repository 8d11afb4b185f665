package edge

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// lease is how long after sending a claim a host may begin to act on it. The claim records it,
// and a successor waits as long if claims were left unconfirmed. Moments are by the Env's clock.
type lease struct {
	// expires is when the saved claims run out, and renewAt when to claim again during an action.
	expires, renewAt time.Duration
	// saving is a moving average of how long a claim takes to save, and last how long the latest took.
	saving, last time.Duration
	timed        bool
	// recorded is the least that the ledger may have as the length of the last claim's lease.
	recorded time.Duration
}

// needed is long enough for a claim and its renewal to be saved, one after the other.
func (l *lease) needed() time.Duration {
	if !l.timed {
		return timing.FirstLease
	}
	return min(timing.LeaseMargin+2*max(l.saving, l.last), timing.MaxLease)
}

// ask returns the lease for a claim that is sent now. A slow action gets a longer one, to spare renewals.
// The ledger keeps only the last, whose answer may never come, so it covers what is left of the others.
func (l *lease) ask(now, acting time.Duration) time.Duration {
	return max(l.needed(), min(2*acting, timing.FirstLease), l.expires-now)
}

// sent notes a claim that may be saved without an answer.
func (l *lease) sent(length time.Duration) { l.recorded = min(l.recorded, length) }

// grant takes the news that a claim is saved. One that waited out an outage says little about the link.
func (l *lease) grant(sent, now, length time.Duration) {
	l.expires, l.renewAt, l.last = sent+length, sent+length/2, min(now-sent, max(length, timing.FirstLease))
	if l.recorded = length; !l.timed {
		l.saving, l.timed = l.last, true
	}
	l.saving += (l.last - l.saving) / 4
}

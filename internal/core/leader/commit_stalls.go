package leader

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// slowLink is 1 Mbit/s, in bytes a second.
const slowLink = 125_000

// commitStalls adds up the stalls of a far leader's commits. When its own links flap, TCP's backoff lets it save
// something every second or two, which is never a wedge and yet too seldom for a value to cross the Body.
type commitStalls struct {
	// overdueAt is when the commit that was awaited at the last look became overdue, or 0.
	overdueAt time.Duration
	// The stalls from firstStall to lastStall add up to stalled.
	firstStall, lastStall, stalled time.Duration
	// unheard is how long it had listened in vain to every other holder when it last looked, at listenedAt.
	unheard, listenedAt time.Duration
	// aheadOfProbe is how much was unsaved when the first probes of that silence had left.
	aheadOfProbe int
}

// limping reports whether commits keep stalling while sessions break: with two members, or with one that was there all along.
func (l *Leader) limping() bool {
	now, trip := l.member.Now, l.peers.Distance()
	if timing.Rest(trip) == 0 {
		return false
	}
	if l.overdueAt != 0 && now > l.overdueAt {
		if l.overdueAt > l.lastStall+timing.SteadyTime {
			l.firstStall, l.stalled = l.overdueAt, 0
		}
		l.lastStall, l.stalled = now, l.stalled+now-l.overdueAt
	}
	if l.overdueAt = 0; len(l.waiters) > 0 {
		l.overdueAt = max(now, l.progressAt+trip+trip/2+l.member.Replica.WriteTime(now))
	}
	if l.stalled <= timing.WedgeTime || now > l.lastStall+timing.SteadyTime {
		return false
	}
	broken := 0
	for _, p := range l.peers.All {
		// On a full link the stalls never end, and one that was gone for long says nothing of this member's links.
		if p.Losses > 0 && p.LostAt > max(l.firstStall, now-timing.FreshDoubt) {
			if broken++; broken > 1 || p.Greeted && p.Resumed {
				return true
			}
		}
	}
	return false
}

// deaf reports whether a commit has been awaited for a whole wedge without a word from any of several holders. A slow
// disk or a full link still lets answers through, so its own links are at fault, even if no session has ended yet.
func (l *Leader) deaf() bool {
	now, holders, silent := l.member.Now, l.saved.View.Holders, 0
	for _, p := range l.peers.All {
		if p.ReplicaID != 0 && holders.Votes(p.ReplicaID) {
			if silent++; p.Spoke {
				l.unheard, l.listenedAt, p.Spoke = 0, now, false
			}
		}
	}
	// Its own stalls do not count: while a commit is awaited, Raft's probes have it look more often than this.
	if l.unheard, l.listenedAt = l.unheard+min(now-l.listenedAt, timing.Slack), now; len(l.waiters) == 0 || silent < 2 {
		l.unheard = 0
	}
	if l.unheard <= timing.Slack { // Later entries hold up no answer, and the silence itself piles them up.
		l.aheadOfProbe = l.unsavedBytes
	}
	carrying := time.Duration(silent*l.aheadOfProbe) * time.Second / slowLink
	return l.unheard > timing.WedgeTime && l.unheard > timing.Wedge(l.peers.TimedTrip(holders))+carrying
}

package leader

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/lag"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// The lead and the work leave a slow host only for one that outpaces it, so nothing moves among
// hosts that are all overloaded. Nothing moves back.

// slowPatience differs from Body to Body, so that a host's Bodies leave it one by one, and only until it keeps up.
func (l *Leader) slowPatience() time.Duration {
	return timing.SlowSpell + l.ownPartOf(timing.SlowSpell)
}

// ownPartOf returns a part of a span that is the same for this member each time.
func (l *Leader) ownPartOf(span time.Duration) time.Duration {
	const steps = 64
	return span * time.Duration(l.member.Self.Boot>>1%steps) / steps
}

// outpaced reports whether this member has long been slow, beside a holder that outpaces it.
func (l *Leader) outpaced() bool {
	m, level := l.member, l.member.Lag.Level()
	better := func(p *peers.Peer) bool {
		return p.Greeting.Lag.Outpaces(level) && p.Greeting.Priority >= l.election.Priority() && !p.Flapping(m.Now)
	}
	so := level >= lag.Slow && l.hasSuccessor(better)
	return l.slowSpell.Note(so, level, m.Now) >= l.slowPatience() && so
}

// slow reports whether a member holds values up. The leader never counts, since all pass through it anyway.
func (link *streamServer) slow() bool {
	return link.Peer.Greeting.Lag > max(link.member.Lag.Level(), lag.Busy)
}

// pollSlow takes work off a member that has long been slow, beside a leader that outpaces it. All values pass through
// the leader anyway, so a starved member's work is better off even with one that is slow.
func (l *Leader) pollSlow() {
	for _, link := range l.servers {
		level := link.Peer.Greeting.Lag
		so := link.slow() && (level == lag.Starved || l.member.Lag.Level().Outpaces(level))
		if link.slowSpell.Note(so, level, l.member.Now) < l.slowPatience() || !so || l.planDue != timing.Never {
			continue
		}
		if link.slowSpell = (lag.Spell{}); l.wouldRelieve(func(from *streamServer) bool { return from == link }) {
			l.Replan(link.name()+" is slow", 0)
		}
	}
}

// wouldRelieve reports whether a new plan would take a component off one of some members.
func (l *Leader) wouldRelieve(some func(*streamServer) bool) bool {
	view := l.speculative.View
	next, links := l.makePlan(view.Needed())
	for c := range next.Placement {
		from, _ := view.Plan.HostOf(c)
		to, _ := next.HostOf(c)
		if from != to && slices.ContainsFunc(links, func(link *streamServer) bool { return link.host == from && some(link) }) {
			return true
		}
	}
	return false
}

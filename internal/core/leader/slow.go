package leader

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/lag"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// The lead and the work leave a slow host only for one that is much better off, so nothing moves among
// hosts that are all alike. Nothing moves back.

// slowPatience differs from Body to Body, so that a host's Bodies leave it one by one, and only until it keeps up.
func (l *Leader) slowPatience() time.Duration {
	return timing.SlowSpell + l.ownPartOf(timing.SlowSpell)
}

// ownPartOf returns a part of a span that is the same for this member each time.
func (l *Leader) ownPartOf(span time.Duration) time.Duration {
	const steps = 64
	return span * time.Duration(l.member.Self.Boot>>1%steps) / steps
}

// outpaced reports whether this member has long been slow, beside a holder that is much better off.
func (l *Leader) outpaced() bool {
	m, pull := l.member, 0
	for _, p := range l.peers.All {
		if its := p.Greeting.Lag.Pull(m.Lag.Level()); its > pull && p.Greeting.Priority >= l.election.Priority() && !p.Flapping(m.Now) &&
			l.hasSuccessor(func(holder *peers.Peer) bool { return holder == p }) {
			pull = its
		}
	}
	return l.slowSpell.Note(pull, m.Now) >= l.slowPatience() && pull > 0
}

// slow reports whether a member holds values up. The leader never counts, since all pass through it anyway.
func (link *streamServer) slow() bool {
	own, its := link.member.Lag.Level(), link.Peer.Greeting.Lag
	return its >= lag.Slow && own < lag.Slow || own.Pull(its) > 0
}

// pollSlow takes work off a member that has long been slow, beside a leader that is much better off.
func (l *Leader) pollSlow() {
	for _, link := range l.servers {
		pull := l.member.Lag.Level().Pull(link.Peer.Greeting.Lag)
		if link.slowSpell.Note(pull, l.member.Now) < l.slowPatience() || pull == 0 || l.planDue != timing.Never {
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

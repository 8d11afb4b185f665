package leader

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/lag"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/planner"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// Components stay where they are, so each loss leaves a program more scattered, and each trip from the leader to another host costs
// a value a tenth more. A home never notices that. A host with many Bodies does, so there work and lead are brought together again
// once nothing else is going on. See journal/gathering.md.

// The first look comes gatherDelay after a change. While something is going on, the next ones are gatherRetry to twice that apart.
const gatherDelay, gatherRetry = 250 * time.Millisecond, timing.SteadyTime

// gathering looks for a better placement after each plan, and as each member turns steady.
type gathering struct {
	// due is 0 while there is nothing to look for.
	due time.Duration
	// placement is set only while its plan is made.
	placement []int
}

func (l *Leader) gatherSoon() { l.gathering.due = l.member.Now + gatherDelay }

func (l *Leader) pollGathering() {
	m := l.member
	if l.gathering.due == 0 || !m.Condition.Populous || !m.Due(l.gathering.due) {
		return
	}
	if l.gathering.due = m.Now + gatherRetry + l.ownPartOf(gatherRetry); !l.undisturbed() {
		m.WakeAt(l.gathering.due)
		return
	}
	input, links := l.planInput()
	var leaders []int
	settled := true
	for i, link := range links {
		if link.Local() && m.Lag.Announced(m.Now) > lag.Prompt || !link.Local() && (link.Peer.Greeting.Lag > lag.Prompt || !m.Due(link.Peer.SettledAt())) {
			input.Candidates[i].Rank, settled = max(input.Candidates[i].Rank, planner.JustBack), false
		} else if l.hasSuccessor(func(p *peers.Peer) bool { return p == link.Peer && p.Greeting.Priority == msg.Willing }) {
			leaders = append(leaders, i)
		}
	}
	on, leader := planner.Gather(input, leaders)
	if settled {
		l.gathering.due = 0
	} else {
		m.WakeAt(l.gathering.due)
	}
	if on == nil {
		return
	}
	follow := func() {
		l.deployed = !links[leader].Local()
		m.WakeAt(m.Now)
	}
	if slices.Equal(on, input.Previous) {
		follow()
		return
	}
	l.causes, l.gathering.placement = withCauses(l.causes, "the work is gathered on "+links[leader].name()), on
	l.openEpoch(nil, l.speculative.View.Needed(), follow)
	l.gathering.placement = nil
}

// undisturbed reports whether the Body is whole and at work, and its host has time for a plan that nothing needs.
func (l *Leader) undisturbed() bool {
	m, v := l.member, l.speculative.View
	absent := func(replicaID uint64) bool { return !l.peers.Ready(replicaID) }
	stirred := func(p *peers.Peer) bool { return p.Losses > 0 && m.Now < max(p.LostAt, p.GreetedAt)+timing.SwapAfter }
	return !m.Condition.Crowded && !l.Mending() && l.planDue == timing.Never && l.mayPlan() && l.rested() && !l.drains() && len(v.Plan.Refusals) == 0 &&
		len(v.Holders.Outgoing) == 0 && !slices.ContainsFunc(v.Holders.Voters, absent) && !slices.ContainsFunc(l.peers.All, stirred)
}

package leader

import (
	"reflect"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/planner"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// candidate describes a member to the planner.
func (link *streamServer) candidate(member *view.Member) planner.Candidate {
	c := link.abilities(member)
	c.Leader, c.Replica, c.Rank = link.Local(), link.hasReplica(), link.rank(member)
	return c
}

// abilities is the part of a candidate that a plan must respect.
func (link *streamServer) abilities(member *view.Member) planner.Candidate {
	condition := link.hello.Condition
	withdrawn := map[string]string{}
	offers := slices.DeleteFunc(slices.Concat(member.Offers, condition.Extra), func(offer string) bool {
		reason, is := condition.Withdrawn[offer]
		if !is && condition.Allowed != nil && !slices.Contains(condition.Allowed, offer) && !slices.Contains(condition.Extra, offer) {
			reason, is = msg.NotAllowed, true
		}
		if is {
			withdrawn[offer] = reason
		}
		return is
	})
	if link.leader.suspends(member) {
		condition.Unable = map[string]string{}
		reason := "it is unconfirmed until `bodyline keep " + member.Name + "`"
		for c := range link.leader.speculative.Graph.Components {
			condition.Unable[link.leader.speculative.Graph.Components[c].Name] = reason
		}
	}
	return planner.Candidate{
		Name: member.Name, Offers: offers, Withdrawn: withdrawn, Unable: condition.Unable, Capacity: condition.Capacity,
		Leaving: condition.Leaving,
	}
}

// suspends is View.Suspended as it will be under the next plan.
func (l *Leader) suspends(member *view.Member) bool {
	return member.Decider != 0 && slices.ContainsFunc(l.employable(), func(link *streamServer) bool {
		return l.speculative.View.MayKeep(link.host.Member) && !link.hello.Condition.Leaving
	})
}

// hasReplica reports whether the member has a replica that is kept up to date. One that has handed its replica back is not.
func (link *streamServer) hasReplica() bool {
	return !link.leader.speculative.View.Retired(link.hello.ReplicaID)
}

func (link *streamServer) rank(member *view.Member) planner.Rank {
	switch now := link.member.Now; {
	case link.Peer.Flapping(now):
		return planner.Flapping
	case link.hello.Condition.Outside, len(member.Addrs) == 0 && !slices.Contains(member.Offers, view.Storage):
		return planner.Roaming
	case link.leader.speculative.View.Sleeps(member):
		return planner.Sleeper
	case link.slow():
		return planner.Slow
	case link.hello.Shaky || link.Peer.Shakiness(now) > 0:
		return planner.JustBack
	}
	return planner.Steady
}

// justLost reports whether the member's trouble is so recent that its work should move anyway.
func (link *streamServer) justLost() bool {
	return link.hello.Shaky || link.Peer.Losses > 0 && link.member.Now-link.Peer.LostAt < timing.MaxReturnDelay
}

// pollRanks brings work back from a last resort once a better member is there. A member that comes
// up gets a plan anyway, so this only watches for one whose rank rises afterwards. Work on a member
// that had merely just restarted stays: that one is about to be as steady as any.
func (l *Leader) pollRanks() {
	view := l.speculative.View
	for _, link := range l.servers {
		if !lastResort(link) || !link.planned || l.planDue != timing.Never {
			continue
		}
		if link.plannedRank == planner.Flapping && !l.member.Due(link.Peer.CalmAt()) {
			continue
		}
		member, was := view.Member(link.host.Member), link.plannedRank
		if member == nil {
			continue
		}
		if link.plannedRank = link.rank(member); link.plannedRank < was && l.wouldRelieve(lastResort) {
			l.Replan(member.Name+" is steady again", 0)
		}
	}
}

func lastResort(link *streamServer) bool { return link.plannedRank >= planner.Sleeper }

// followSleepers moves work off the members that have just come to count as sleepers.
func (l *Leader) followSleepers(before *view.View) {
	v := l.speculative.View
	for _, link := range l.servers {
		member := v.Member(link.host.Member)
		if !link.planned || !v.Sleeps(member) || before.Sleeps(before.Member(member.ID)) {
			continue
		}
		if link.plannedRank = link.rank(member); l.planDue == timing.Never && v.Plan.Employs(link.host) && l.outdated() {
			l.Replan(member.Name+" sleeps", 0)
		}
	}
}

// outdated reports whether the plan is wrong for what the members can run now, or has work on a last resort that could leave it.
func (l *Leader) outdated() bool {
	view := l.speculative.View
	if l.planDue != timing.Never || view.Plan.Program != view.Program {
		return true
	}
	next, links := l.makePlan(view.Needed())
	if !slices.Equal(next.Hosts, view.Plan.Hosts) || !reflect.DeepEqual(next.Refusals, view.Plan.Refusals) || !slices.Equal(next.Relays, view.Plan.Relays) {
		return true
	}
	input := planner.Input{Components: l.speculative.Graph.Components, Previous: l.previous(links), Showable: l.showable()}
	for _, link := range links {
		input.Candidates = append(input.Candidates, link.abilities(view.Member(link.host.Member)))
	}
	return !slices.Equal(planner.Place(input).On, input.Previous) || l.wouldRelieve(lastResort)
}

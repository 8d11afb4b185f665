package leader

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"github.com/hearthnet/bodyline/internal/core/planner"
	"github.com/hearthnet/bodyline/internal/core/preview"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// makePlan places the speculative state's program on the members that have leader streams, for an epoch with these holders.
func (l *Leader) makePlan(holders view.Holders) (*view.Plan, []*streamServer) {
	m, v, graph := l.member, l.speculative.View, l.speculative.Graph
	plan := &view.Plan{
		Epoch: v.Plan.Epoch + 1, Term: l.term, Leader: m.Self.Member, Program: v.Program, Roster: v.Name(holders), Away: l.away(holders),
	}
	plan.Zone = l.zoneRules()
	plan.AwaySince = l.steward.DateAbsences(l.dated(plan.Away, holders), &v.Plan, m.Now, l.clock.BodyTime(l.speculative))
	if r := l.clock.Retiming(l.speculative); r != (view.Retiming{Unset: v.Clock.Unset}) {
		plan.Retiming = &r
	}
	links := l.employable()
	plan.Closers = l.closers(links)
	slices.SortFunc(links, func(a, b *streamServer) int { return cmp.Compare(a.host.Member, b.host.Member) })
	input := planner.Input{Components: l.toPlace(), Silent: l.silent(links), Previous: l.previous(links), Showable: l.showable()}
	for _, link := range links {
		plan.Hosts = append(plan.Hosts, link.host)
		input.Candidates = append(input.Candidates, link.candidate(v.Member(link.host.Member)))
	}
	plan.Cause = strings.Join(append(l.lostWithLeader(plan), l.causes...), "; ")
	placement := planner.Place(input)
	plan.Relays, plan.Placement = placement.Relays, make([]byte, len(graph.Components))
	refusals := map[string]int{}
	for c, on := range placement.On {
		if on != planner.Refused {
			plan.Placement[c] = byte(on + 1)
			continue
		}
		reason := placement.Reasons[c]
		if _, listed := refusals[reason]; !listed {
			refusals[reason] = len(plan.Refusals)
			plan.Refusals = append(plan.Refusals, view.Refusal{Reason: reason})
		}
		refusal := &plan.Refusals[refusals[reason]]
		refusal.Components = append(refusal.Components, c)
	}
	return plan, links
}

// toPlace returns the components. One that is due the present value of a custom kind needs that kind,
// unless that is in reach only where the component cannot run, or is out of reach and the owner has agreed to do without.
func (l *Leader) toPlace() []shape.Component {
	components, priming := l.speculative.Graph.Components, l.speculative.PrimingNeeds()
	if len(priming) == 0 {
		return components
	}
	components = slices.Clone(components)
	offers, waived := l.offers(), sync.OnceValue(l.saved.Waived)
	for c, kinds := range priming {
		if all := slices.Concat(components[c].Needs, kinds); preview.AnyOffers(offers, all) || !preview.AnyOffers(offers, kinds) && !waived()[c] {
			components[c].Needs = all
		}
	}
	return components
}

// offers lists those of each member in reach.
func (l *Leader) offers() (offers [][]string) {
	for _, link := range l.servers {
		if member := l.speculative.View.Member(link.host.Member); link.greeted && member != nil && member.Works() {
			offers = append(offers, link.abilities(member).Offers)
		}
	}
	return offers
}

// employable leaves out a remote holder, and the members that are retiring, but for a leader that has nobody else.
func (l *Leader) employable() (links []*streamServer) {
	var own []*streamServer
	for _, link := range l.servers {
		switch member := l.speculative.View.Member(link.host.Member); {
		case !link.greeted || member == nil || member.Remote:
		case !member.Retiring:
			links = append(links, link)
		case link.host == l.member.Self:
			own = append(own, link)
		}
	}
	if links == nil {
		return own
	}
	return links
}

// silent lists the members that a plan for these links leaves out, though they are not leaving the Body.
func (l *Leader) silent(links []*streamServer) (silent []planner.Candidate) {
	for _, member := range l.speculative.View.Members {
		if member.Works() && !slices.ContainsFunc(links, func(link *streamServer) bool { return link.host.Member == member.ID }) {
			silent = append(silent, planner.Candidate{Name: member.Name, Offers: member.Offers})
		}
	}
	return silent
}

// lostWithLeader names the hosts of the last term's plan that this term's first plan lacks.
func (l *Leader) lostWithLeader(plan *view.Plan) (causes []string) {
	v := l.speculative.View
	for _, old := range v.Plan.Hosts {
		member := v.Member(old.Member)
		stays := slices.ContainsFunc(plan.Hosts, func(host view.Host) bool { return host.Member == old.Member })
		if v.Plan.Term == l.term || member == nil || member.Retiring || stays {
			continue
		}
		if p := l.peers.ByKey(member.Key); p != nil && p.Present() {
			causes = append(causes, member.Name+" is slow to answer")
		} else {
			causes = append(causes, member.Name+wasLost)
		}
	}
	return causes
}

// previous says which of the links ran each component last, following names across a deploy.
func (l *Leader) previous(links []*streamServer) []int {
	last, graph := &l.speculative.View.Plan, l.speculative.Graph
	previous := slices.Repeat([]int{planner.Refused}, len(graph.Components))
	if l.placed.Hash != last.Program {
		return previous
	}
	for c := range previous {
		if old, known := l.placed.Index(graph.Components[c].Name); known {
			host, _ := last.HostOf(old)
			previous[c] = slices.IndexFunc(links, func(link *streamServer) bool {
				return link.host.Member == host.Member && (link.planned || !link.justLost())
			})
		}
	}
	return previous
}

package leader

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// checkRetire refuses to let a running member go if the others meet only through it. One that is away joins nobody.
// The leader asks before it writes the record, since links are not in the log, and so that two removals see each other.
func (l *Leader) checkRetire(name string) *record.Rejection {
	v := l.speculative.View
	hub := v.MemberByName(name)
	var staying, running []*view.Member
	for i := range v.Members {
		member := &v.Members[i]
		if member.Retiring {
			continue
		}
		staying = append(staying, member)
		if p := l.peers.ByKey(member.Key); member.Key == l.member.Key || p != nil && p.Present() {
			running = append(running, member)
		}
	}
	var kind record.RejectionKind
	switch {
	case !slices.Contains(running, hub):
		return nil
	case joins(peers.Addresses(v), hub, staying): // Nobody has a session with one that is away, so only addresses say whom it would meet.
		kind = record.Invalid
	case joins(l.peers.Links(v), hub, running): // A tunnel may only be ahead of a dial, so the caller should ask again.
		kind = record.Full
	default:
		return nil
	}
	return &record.Rejection{Kind: kind, Reason: "without " + name + " the other members could not reach each other; " +
		"first give one an address that they all reach, with --listen or --advertise, or add such a member; " +
		"if it is stolen, remove it with --strand, which stops the Body until they meet"}
}

// joins reports whether most of the rest of a group meet only through one of it.
func joins(links peers.Links, hub *view.Member, group []*view.Member) bool {
	rest := slices.DeleteFunc(slices.Clone(group), func(m *view.Member) bool { return m == hub })
	mostMeet := func(within []*view.Member) bool {
		return slices.ContainsFunc(rest, func(centre *view.Member) bool {
			met := slices.DeleteFunc(slices.Clone(rest), func(m *view.Member) bool { return !links.Meet(centre, m, within) })
			return 2*len(met) > len(rest)
		})
	}
	return mostMeet(group) && !mostMeet(rest)
}

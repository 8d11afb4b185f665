package peers

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Links has what members say of their own sessions. One that says nothing is judged by the addresses.
type Links struct {
	Said map[view.MemberID]msg.Reach
	// Relayed says that the Body has a relay, at which every member has an address. While that fails they use tunnels, and say so.
	Relayed bool
}

// Addresses returns the Links of members that say nothing.
func Addresses(v *view.View) Links { return Links{Relayed: v.Settings.Relays != ""} }

// Links gathers what this member and its peers last announced.
func (s *Set) Links(v *view.View) Links {
	links := Addresses(v)
	links.Said = map[view.MemberID]msg.Reach{s.member.Self.Member: s.Reach}
	for _, member := range v.Members {
		if p := s.ByKey(member.Key); p != nil {
			links.Said[member.ID] = p.Greeting.Reach
		}
	}
	return links
}

// Meet reports whether two members of a group have a session, or both have one with a third.
func (l Links) Meet(a, b *view.Member, group []*view.Member) bool {
	return slices.ContainsFunc(group, func(via *view.Member) bool { return l.direct(a, via) && l.direct(via, b) })
}

func (l Links) direct(a, b *view.Member) bool {
	denies := func(from, to *view.Member) bool {
		reach := l.Said[from.ID]
		return reach.Tunnelled != "" && !reach.Direct.Has(uint64(to.ID))
	}
	return a == b || (l.Relayed || len(a.Addrs)+len(b.Addrs) > 0) && !denies(a, b) && !denies(b, a)
}

package peers

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Links has what members say of their own sessions. One that says nothing is judged by the addresses.
type Links map[view.MemberID]msg.Reach

// Links gathers what this member and its peers last announced.
func (s *Set) Links(view *view.View) Links {
	links := Links{s.member.Self.Member: s.Reach}
	for _, member := range view.Members {
		if p := s.ByKey(member.Key); p != nil {
			links[member.ID] = p.Greeting.Reach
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
		reach := l[from.ID]
		return reach.Tunnelled != "" && !reach.Direct.Has(uint64(to.ID))
	}
	return a == b || len(a.Addrs)+len(b.Addrs) > 0 && !denies(a, b) && !denies(b, a)
}

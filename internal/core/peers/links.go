package peers

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/msg"
)

// Links has what members say of their own sessions. One that says nothing is judged by the addresses.
type Links map[ledger.MemberID]msg.Reach

// Links gathers what this member and its peers last announced.
func (s *Set) Links(view *ledger.View) Links {
	links := Links{s.member.Self.Member: s.Reach}
	for _, member := range view.Members {
		if p := s.ByKey(member.Key); p != nil {
			links[member.ID] = p.Greeting.Reach
		}
	}
	return links
}

// Meet reports whether two members of a group have a session, or both have one with a third.
func (l Links) Meet(a, b *ledger.Member, group []*ledger.Member) bool {
	return slices.ContainsFunc(group, func(via *ledger.Member) bool { return l.direct(a, via) && l.direct(via, b) })
}

func (l Links) direct(a, b *ledger.Member) bool {
	denies := func(from, to *ledger.Member) bool {
		reach := l[from.ID]
		return reach.Tunnelled != "" && !reach.Direct.Has(uint64(to.ID))
	}
	return a == b || len(a.Addrs)+len(b.Addrs) > 0 && !denies(a, b) && !denies(b, a)
}

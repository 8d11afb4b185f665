package election

import (
	"cmp"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// comparison is how this holder's reach compares with the others'. A go-between makes one hop, so a member
// can be within one holder's reach and beyond another's, and it gets work only if the former leads.
type comparison struct {
	// While behind is set, another holder has reached more since behindAt.
	behind   bool
	behindAt time.Duration
	// outreached is set once that has lasted for longer than a tunnel takes to open.
	outreached bool
}

// CompareReach is called in each round.
func (e *Election) CompareReach() {
	switch s := &e.reach; {
	case !slices.ContainsFunc(e.peers.All, e.reachesMore):
		*s = comparison{}
	case !s.behind:
		s.behind, s.behindAt = true, e.member.Now
		fallthrough
	default:
		if !s.outreached && e.member.Due(s.behindAt+timing.Outreach(e.peers.Distance())) {
			s.outreached = true
			e.member.WakeAt(e.member.Now)
		}
	}
}

// reachesMore reports whether a peer could lead, and would have hosts for more components than this member, or else more hosts.
func (e *Election) reachesMore(p *peers.Peer) bool {
	v := e.member.View()
	if p.Blind || p.Greeting.Tunnelled == "" || !p.Greeting.Ready || !slices.Contains(v.Holders.Voters, p.ReplicaID) || e.member.Saved() == nil {
		return false
	}
	inTouch := func(key ident.Key) bool {
		other := e.peers.ByKey(key)
		return key == e.member.Key || other != nil && other.Up
	}
	if !slices.ContainsFunc(v.Members, func(m view.Member) bool { return !inTouch(m.Key) && p.Greeting.Reaches(m.ID) }) {
		return false
	}
	var mine, theirs []view.Member
	for _, m := range v.Members {
		if inTouch(m.Key) {
			mine = append(mine, m)
		}
		if m.Key == p.Key || p.Greeting.Reaches(m.ID) {
			theirs = append(theirs, m)
		}
	}
	return cmp.Or(e.placeable(theirs)-e.placeable(mine), len(theirs)-len(mine)) > 0
}

// placeable counts the components whose needs one of these members meets.
func (e *Election) placeable(members []view.Member) (count int) {
	components := e.member.Saved().Graph.Components
	for c := range components {
		if slices.ContainsFunc(members, func(m view.Member) bool {
			return !slices.ContainsFunc(components[c].Needs, func(need string) bool { return !slices.Contains(m.Offers, need) })
		}) {
			count++
		}
	}
	return count
}

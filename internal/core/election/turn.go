package election

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/lag"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// turn is how long this member lets others stand first. All rank the holders alike, by what each has announced:
// those whose logs can win, by fewest failures, then by priority, then as prefers does.
func (e *Election) turn(holders view.Holders) time.Duration {
	m, priority, load := e.member, e.Priority(), e.Load(e.member.Key)
	keener, ahead := 0, 0
	for _, p := range e.peers.All {
		g, theirs, end := &p.Greeting, p.Greeting.Load, p.Greeting.End
		if end.Index == 0 { // it has yet to miss the leader, or to start
			theirs = e.Load(p.Key)
		}
		// A rebooted holder is about to start, and may not yet have heard that this one has.
		starting := g.Rebooted && !g.Started && !m.Due(p.GreetedAt+2*p.RoundTrip(m.Now))
		if starting {
			end = g.Last
		}
		switch {
		case p.ReplicaID == 0 || p.Blind || !holders.Votes(p.ReplicaID) || !g.Ready && !starting || end.Index != 0 && !e.mayWin(holders, end, p):
		case g.Abstains && m.Due(p.GreetedAt+p.RoundTrip(m.Now)): // a new contact may only not have been greeted yet
		case g.Failed > e.failed:
		case g.Failed == e.failed && g.Priority > priority:
			keener++
		case cmp.Or(g.Failed-e.failed, int(priority-g.Priority), e.prefers(p, load-theirs)) < 0:
			ahead++
		}
	}
	return timing.Turn(keener, ahead, e.peers.LongestTrip(holders))
}

// prefers is negative if a peer should lead rather than this member, which has so many more components. A slow
// host comes last, and before it one whose commits would take a go-between.
// Otherwise the lead belongs where the work is or will be, since all values pass through it.
func (e *Election) prefers(p *peers.Peer, moreLoad int) int {
	m := e.member
	mine, theirs := m.Lag.Announced(m.Now), p.Greeting.Lag
	if mine != theirs && max(mine, theirs) >= lag.Slow {
		return cmp.Compare(theirs, mine)
	}
	if tunnelled := e.tunnelled(); tunnelled && !p.Greeting.Indirect {
		return -1
	} else if !tunnelled && p.Greeting.Indirect {
		return 1
	}
	return cmp.Or(moreLoad, e.fit(m.Key)-e.fit(p.Key), cmp.Compare(theirs, mine), cmp.Compare(p.ReplicaID, m.Replica.ReplicaID()))
}

// fit counts the needs of the program that a member's offers meet.
func (e *Election) fit(key ident.Key) (met int) {
	member := e.member.View().MemberByKey(key)
	if member == nil {
		return 0
	}
	components := e.member.Saved().Graph.Components
	for c := range components {
		for _, need := range components[c].Needs {
			if slices.Contains(member.Offers, need) {
				met++
			}
		}
	}
	return met
}

// mayWin reports whether a majority might vote for a peer whose log ends here.
func (e *Election) mayWin(holders view.Holders, end replica.Position, p *peers.Peer) bool {
	return holders.Majority(func(replicaID uint64) bool {
		if replicaID == e.member.Replica.ReplicaID() {
			return !end.Before(e.member.Replica.End())
		}
		return replicaID == p.ReplicaID || e.peers.Ready(replicaID) && accepts(e.peers.WithReplica(replicaID), end)
	})
}

// Load counts the components that the plan places on a member.
func (e *Election) Load(key ident.Key) int {
	v := e.member.View()
	member := v.MemberByKey(key)
	on := slices.IndexFunc(v.Plan.Hosts, func(host view.Host) bool { return member != nil && host.Member == member.ID })
	if on < 0 {
		return 0
	}
	return bytes.Count(v.Plan.Placement, []byte{byte(on + 1)})
}

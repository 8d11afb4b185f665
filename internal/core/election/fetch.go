package election

import (
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// pollFetch has this holder fetch a blind holder's log, if that is all that keeps the home from a leader.
func (e *Election) pollFetch() {
	m, r := e.member, e.member.Replica
	at := slices.IndexFunc(e.peers.All, func(p *peers.Peer) bool { return p.Blind && p.ReplicaID != 0 && p.Greeting.End.Index != 0 })
	if at < 0 || m.Stalled() || !e.free() {
		return
	}
	// The newest view may have made this replica a holder, even before it had any state, and the blind one may be all that knows of that commit.
	blind, saved := e.peers.All[at], cmp.Or(r.SavedView(), m.View())
	if !m.View().Holders.Votes(r.ReplicaID()) && !saved.Holders.Votes(r.ReplicaID()) || e.canWin() || slices.ContainsFunc(e.peers.All, e.canWinInstead) {
		return
	}
	if r.End().Before(blind.Greeting.End) {
		next, failure := r.Fetch(m.View().Body, blind.ReplicaID, blind.Greeting.End)
		if m.WakeAt(next); failure != nil && !e.toldFailure {
			e.toldFailure = true
			m.Env.Log("the remote holder has more of the log, but this host cannot use it", "reason", failure.Error())
		}
	} else if saved.Height < m.View().Height && m.Due(e.askAt) {
		r.AskCommitted(blind.ReplicaID)
		e.askAt = m.Now + timing.Slack
		m.WakeAt(e.askAt)
	}
}

// canWin reports whether a majority would be content with this member's log as it is.
func (e *Election) canWin() bool {
	r := e.member.Replica
	return e.eligible() && e.member.Saved().View.Holders.Majority(func(replicaID uint64) bool {
		return replicaID == r.ReplicaID() || e.peers.Ready(replicaID) && accepts(e.peers.WithReplica(replicaID), r.End())
	})
}

// canWinInstead reports the same of a peer. A fetch would only spoil its campaign with new terms.
func (e *Election) canWinInstead(p *peers.Peer) bool {
	g, holders := &p.Greeting, e.member.View().Holders
	return g.End.Index != 0 && !g.Abstains && g.Ready && holders.Votes(p.ReplicaID) && !g.End.Before(e.member.Replica.VoteGuard()) && e.mayWin(holders, g.End, p)
}

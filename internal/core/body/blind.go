package body

import (
	"github.com/hearthnet/bodyline/internal/core/blind"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// blind reports whether this member is a remote holder that is given nothing to read.
func (m *Member) blind() bool { return m.View().Outlined }

func (m *Member) seals() replica.Seals {
	return replica.Seals{Opener: m.local.Opener, Random: m.local.Env.Random, Pauses: m.pausesCopy, Spares: m.savesWithout, IsBlind: func(replicaID uint64) bool {
		p := m.peers.WithReplica(replicaID)
		return p != nil && p.Blind
	}}
}

func (m *Member) pausesCopy(replicaID uint64) bool {
	return m.leader != nil && m.leader.Pauses(replicaID)
}

// savesWithout reports whether no commit can be waiting for a blind replica.
func (m *Member) savesWithout(blindID uint64) bool {
	v := m.View()
	return !v.Needed().Votes(blindID) || v.MajorityAtHome(func(replicaID uint64) bool {
		p := m.peers.WithReplica(replicaID)
		return replicaID == m.local.Replica.ReplicaID() && m.disk() == "" || p != nil && p.Greeting.Ready && p.Greeting.Disk == ""
	})
}

// legible returns a view in the form that this member keeps: an outline if it is blind, and otherwise the whole. That may be nil.
func (m *Member) legible(v *view.View) *view.View {
	// Anybody can make an outline, so none turns a member at home blind.
	if self := v.MemberByKey(m.local.Key); self != nil && self.Blind && m.View().Owner(m.local.Key) == nil {
		return v.Outline()
	}
	if !v.Outlined {
		return v
	}
	ring := seal.NewRing(v.Body, m.local.Opener)
	ring.Require(m.View().Countersign())
	whole, err := blind.Open(v, ring)
	if err != nil { // It was sealed before this member had a key, after it had left, or by another that has.
		return nil
	}
	return whole
}

// sealsOutline reports whether a view adds to a blind member's what it needs in order to pass that on.
func sealsOutline(v, known *view.View) bool {
	return known.Outlined && known.Sealed == nil && v.Sealed != nil && v.Height == known.Height
}

// missesView reports whether a peer is blind, and would hear of a view neither on its stream nor with the entries.
func (m *Member) missesView(p *peers.Peer, v *view.View) bool {
	return p.Blind && m.leader != nil && (!p.Greeting.Blind || !p.Greeting.Started || !v.Holders.Has(p.ReplicaID) || m.pausesCopy(p.ReplicaID))
}

// retireReadable gives up a replica that could read, once its member is blind. It is refilled as any stale disk is.
func (m *Member) retireReadable() {
	if r := m.local.Replica; m.blind() && r.ReplicaID() != 0 && !r.Blind() && r.Standing() == replica.Sound {
		m.retireAs(replica.Readable, "the remote holder is to keep only what it cannot read")
	}
}

// hidesNothing reports whether a peer's word that it knows of no later view can be taken. A blind one cannot
// tell whether an entry ends a credential. So its log must be a leader's that is in touch, or no longer than this member's,
// or this member must have read the rest.
func (m *Member) hidesNothing(p *peers.Peer, c view.Credential) bool {
	g, leader := &p.Greeting, m.peers.Leading()
	switch {
	case !p.Blind: // It reads its log only once it has no leader, which it tells only members with a replica.
		return m.leader != nil || leader != nil || g.End.Index != 0 || !g.Started || g.Last.Index == 0 || m.announced.ReplicaID == 0
	case m.leader != nil:
		return g.Term <= m.leader.Term()
	case leader != nil:
		return g.Term <= leader.Greeting.Leading
	}
	r := m.local.Replica
	if r == nil || g.End.Index == 0 && g.Started {
		return false
	}
	if !r.Last().Before(g.Last) {
		return true
	}
	pending, done := r.Skim(m.View(), p.ReplicaID, g.Last)
	return done && judge.Outlasts(c, m.View(), pending)
}

// deposesBlindly reports whether a blind holder's message to the replica has a later term, of which the home has no need.
func (m *Member) deposesBlindly(p *peers.Peer, message []byte) bool {
	if !p.Blind {
		return false
	}
	term := replica.TermOf(message)
	return term > m.local.Replica.Term() && !m.peers.HeedsTerm(p, term)
}

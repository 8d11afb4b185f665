package divergence

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/broker"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/peers"
)

// readability is what a holder found when it last tried to read the broker's state. It does so at the first
// request for a copy in each term that it leads, and at each finding that differs from another holder's.
type readability struct {
	checkedTerm, checkedFinding uint64
	// unreadable is the state that it could not read, or nil.
	unreadable *ledger.Ledger
	// withheldTerm is the last in which it refused one.
	withheldTerm uint64
}

// WithholdsCopy reports whether this leader must give nobody a copy of its state, since it cannot read that.
// If there is no other holder, or another cannot read its own either, no better state is to be had.
func (a *Arbiter) WithholdsCopy() bool {
	m := a.member
	if term := m.Replica.Leading(); term != a.checkedTerm {
		a.checkedTerm = term
		a.checkReadable()
	}
	shares := func(p *peers.Peer) bool { return p.Greeting.Unreadable && m.View().Holders.Votes(p.ReplicaID) }
	if !a.cannotRead() || len(a.voters()) == 1 || slices.ContainsFunc(a.peers.All, shares) {
		a.withheldTerm = 0
		return false
	}
	a.withheldTerm = a.checkedTerm
	return true
}

func (a *Arbiter) checkReadable() {
	a.unreadable = nil
	if saved := a.member.Saved(); saved != nil && saved.HasBrokerState() && !broker.Readable(saved) {
		a.unreadable = saved
	}
}

// unopposed reports whether the holders that lack a finding are just those that cannot read their states, and so are known to be wrong.
func (a *Arbiter) unopposed(finding ledger.Finding) bool {
	return !slices.ContainsFunc(a.voters(), func(replicaID uint64) bool {
		found, _ := a.findingOf(replicaID)
		unreadable := a.cannotRead()
		if replicaID != a.member.Replica.ReplicaID() {
			p := a.peers.WithReplica(replicaID)
			unreadable = p != nil && p.Greeting.Unreadable
		}
		return unreadable == (found == finding)
	})
}

// cannotRead ends when another state takes that one's place.
func (a *Arbiter) cannotRead() bool {
	saved := a.member.Saved()
	return a.unreadable != nil && (saved == nil || saved == a.unreadable)
}

// withholding says why a holder gets no copy from this member, or nothing.
func (a *Arbiter) withholding() string {
	m := a.member
	if !m.Leads || a.withheldTerm != m.Replica.Leading() {
		return ""
	}
	return m.View().NameOf(m.Self.Member) + " cannot read the broker's state, so it gives no copy to a holder that is behind; " +
		"bring back the holders that are away, or else run `bodyline recover` on the one that is behind"
}

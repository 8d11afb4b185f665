package accord

import "github.com/hearthnet/bodyline/internal/core/ledger"

// Verdicts do not depend on the contents of components' state, so a replica could lose a key and reject nothing. At each
// audit, every replica sums the same stretch of the contents, and announces what it has found. The leader's finding has no more weight than another's.

// findingOf is zero for a replica that is out of reach.
func (a *Accord) findingOf(replicaID uint64) ledger.Finding {
	if r := a.member.Replica; r.ReplicaID() == replicaID {
		return r.Inspected().Finding
	}
	if p := a.peers.WithReplica(replicaID); p != nil {
		return p.Greeting.Finding
	}
	return ledger.Finding{}
}

func (a *Accord) upheld(finding ledger.Finding) bool {
	return a.member.View().Holders.Majority(func(replicaID uint64) bool { return a.findingOf(replicaID) == finding })
}

// compareContents overrules this replica if a majority has found something else. If only some have, it is in dispute until one side has a majority.
func (a *Accord) compareContents() {
	m, own := a.member, a.member.Replica.Inspected().Finding
	if own.Index == 0 || m.Saved() == nil {
		return
	}
	if a.upheld(own) {
		m.Disputed = false
		return
	}
	for _, p := range a.peers.All {
		switch other := p.Greeting.Finding; {
		case !m.View().Holders.Votes(p.ReplicaID) || other.Index != own.Index || other == own:
		case a.upheld(other):
			m.Disputed = false
			m.Replica.Overrule()
			m.WakeAt(m.Now)
			return
		case !m.Disputed:
			m.Disputed = true
			m.Env.Log("this holder's state differs from another's, and no majority has yet shown which is right", "entry", own.Index)
		}
	}
}

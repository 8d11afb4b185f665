package divergence

import (
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Verdicts do not depend on the contents of components' state, so a replica could lose a key and reject nothing. At each
// audit, every replica sums the same stretch of the contents, and announces what it has found. The leader's finding has no more weight than another's.

// disputeGrace is how long the Body goes on while two holders differ, since a third's finding may be on its way.
const disputeGrace = 2 * time.Second

// findingOf is zero for a replica that is out of reach.
func (a *Arbiter) findingOf(replicaID uint64) (finding ledger.Finding, sources replica.Kin) {
	if r := a.member.Replica; r.ReplicaID() == replicaID {
		return r.Inspected().Finding, r.Sources()
	}
	if p := a.peers.WithReplica(replicaID); p != nil {
		return p.Greeting.Finding, p.Greeting.Sources
	}
	return ledger.Finding{}, 0
}

// voters lists the holders of both halves of a joint state, oldest first. It leaves out a blind one, which has no state to compare.
func (a *Arbiter) voters() []uint64 {
	v := a.member.View()
	all := slices.DeleteFunc(slices.Concat(v.Holders.Voters, v.Holders.Outgoing), v.Blinded)
	slices.Sort(all)
	return slices.Compact(all)
}

// upheld reports whether a majority of holders has a finding, without counting copies of one state twice against a state that may be right.
func (a *Arbiter) upheld(finding ledger.Finding) bool {
	var witnesses []uint64
	var heard replica.Kin
	unopposed := a.unopposed(finding)
	for _, replicaID := range a.voters() {
		if found, sources := a.findingOf(replicaID); found == finding && (unopposed || heard&sources.With(replicaID) == 0) {
			witnesses, heard = append(witnesses, replicaID), heard|sources.With(replicaID)
		}
	}
	return a.member.View().Holders.Majority(func(replicaID uint64) bool { return slices.Contains(witnesses, replicaID) })
}

func (a *Arbiter) unanimous(finding ledger.Finding) bool {
	v := a.member.View()
	return len(v.Holders.Outgoing) == 0 && !slices.ContainsFunc(v.Holders.Voters, func(replicaID uint64) bool {
		found, _ := a.findingOf(replicaID)
		return found != finding && !v.Blinded(replicaID)
	})
}

// compareContents overrules this replica if a majority has found something else. If only some have, it is in dispute.
func (a *Arbiter) compareContents() {
	m, own := a.member, a.member.Replica.Inspected().Finding
	if m.Replica.InspectDispute(); own.Index == 0 || m.Saved() == nil {
		a.disputeDue = 0
		return
	}
	differs := false
	for _, p := range a.peers.All {
		if other := p.Greeting.Finding; other.Index == own.Index && other != own && m.View().Holders.Votes(p.ReplicaID) && !dissents(p) {
			differs = true
			if a.checkedFinding != own.Index {
				a.checkedFinding = own.Index
				a.checkReadable()
			}
			if a.upheld(other) {
				a.disputeDue = 0
				m.Replica.Overrule()
				m.WakeAt(m.Now)
				return
			}
		}
	}
	if m.Saved().Dispute == nil {
		a.forgone = nil // The owner's word holds for one dispute.
	}
	switch {
	case a.unanimous(own):
		a.disputeDue = 0
		m.Replica.AllAgree()
	case !differs && a.disputeDue == 0:
	case m.Saved().Dispute != nil || a.upheld(own):
		a.disputeDue = 0
	case a.disputeDue == 0:
		a.disputeDue = m.Now + disputeGrace
		m.Env.Log("this holder's state differs from another's, and no majority has yet shown which is right", "entry", own.Index)
	}
}

// cannotTell reports whether no wait would bring a member's word, since it is silent or has lost its replica.
func (a *Arbiter) cannotTell(member *view.Member) bool {
	p := a.peers.ByKey(member.Key)
	return silent(p) || a.member.View().HasFormat3Rules() && p.ReplicaID != member.ReplicaID
}

// settlesDispute reports whether this leader's state may be used though the log says that holders differ, and otherwise notes why not.
func (a *Arbiter) settlesDispute() bool {
	v, index, own := a.member.View(), a.member.Saved().Index, a.member.Replica.Inspected().Finding
	var same, other, missing []string
	for _, replicaID := range a.voters() {
		member := v.MemberByReplica(replicaID)
		switch found, _ := a.findingOf(replicaID); {
		case member == nil || dissents(a.peers.WithReplica(replicaID)):
		case found.Index == index && found == own:
			same = append(same, member.Name)
		case found.Index == index && own.Index == index:
			other = append(other, member.Name)
		case !slices.Contains(a.forgone, member.Key) || !a.cannotTell(member):
			missing = append(missing, member.Name)
		}
	}
	names := func(all []string) string { return english.WordSeries(all, "and") }
	switch {
	case len(other) > 0:
		a.unopened = "the state on " + names(other) + " differs from that on " + names(same) + ", and no majority of holders, not counting copies of each other, has shown which is right; " +
			"to give one side up, stop its hosts, run `bodyline vouch` on the others if they are a majority, and remove those that you stopped"
		a.split = len(missing) == 0
	case len(missing) > 0 && (own.Index != index || !a.upheld(own)):
		a.unopened = "the holders' states have differed, so the Body waits for " + names(missing) + " to show which is right; `bodyline vouch` goes on with the state of the others"
	}
	return a.unopened == ""
}

// Package divergence settles whose state is right when replicas of one log differ.
//
// A replica that dissents (see ledger.Dissent) applies nothing more, and neither leads nor serves. It is refilled
// only once a majority of holders has applied that entry, and a plan of the leader's, without dissent, so one wrong holder never replaces
// sound ones. Until then it does not count, and a Body with no such majority stops and keeps every disk.
//
// contents.go finds the differences that change no verdict, and stops the Body for those too. Those that format 2 could leave are settled another way, in upgrade.go.
package divergence

import (
	"cmp"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/replica"
)

// Differs is what a member logs when its replica dissents.
const Differs = "this holder's state differs from the leader's"

// Arbiter is one member's part in that.
type Arbiter struct {
	member *local.Facts
	peers  *peers.Set
	// These are what it announces; see msg.Accord.
	asked, upholds, refill uint64
	told                   bool
	// disputeDue is when a difference of contents stops the Body, or 0.
	disputeDue time.Duration
	comparison
	readability
}

// New returns an Accord that has heard of no difference.
func New(m *local.Facts, set *peers.Set) *Arbiter { return &Arbiter{member: m, peers: set} }

// Poll follows the replica and the peers, and reports whether the leader has asked for this replica to be given up.
func (a *Arbiter) Poll() (retire bool) {
	m, r := a.member, a.member.Replica
	if r == nil || !m.Active() {
		return false
	}
	a.compareContents()
	m.Disputed = a.disputeDue != 0 && m.Due(a.disputeDue)
	r.NoteDispute(a.disputeDue != 0 || m.Saved() != nil && m.Saved().Dispute != nil)
	if dissent := r.Dissent(); dissent.Index != 0 {
		if !a.told {
			a.told = true
			m.Env.Log(Differs, "entry", dissent.Index, "reason", dissent.Reason)
		}
		leader := a.peers.Leading()
		return leader != nil && leader.Greeting.Refill == r.ReplicaID()
	}
	a.told = false
	saved := m.Saved()
	if !m.Leads || saved == nil {
		a.asked, a.refill, a.unopened = 0, 0, ""
		if leader := a.peers.Leading(); leader != nil && saved != nil && leader.Greeting.Asks <= saved.Index {
			a.upholds = max(a.upholds, leader.Greeting.Asks)
		}
		return false
	}
	// It is this leader's state that would replace the other, so the holders must have checked its plan too.
	if saved.View.Plan.Term == r.Leading() && slices.ContainsFunc(a.peers.All, func(p *peers.Peer) bool { return dissents(p) && p.Greeting.Dissent > a.asked }) {
		a.asked = saved.Index
	}
	// A holder that needs a copy of the state has yet to say who is right.
	r.HoldSnapshots(slices.ContainsFunc(a.peers.All, func(p *peers.Peer) bool {
		return dissents(p) && m.View().Holders.Votes(p.ReplicaID) && !a.overruled(p)
	}))
	r.SyncBeforeSending(a.repairing())
	a.chooseRefill()
	return false
}

// repairing reports whether a holder votes that may never lead. If its log got longer than this one's, a crash here could leave nobody to elect.
func (a *Arbiter) repairing() bool {
	votes := a.member.View().Holders.Votes
	return slices.ContainsFunc(a.stale, votes) || slices.ContainsFunc(a.peers.All, func(p *peers.Peer) bool { return p.Greeting.Overruled && votes(p.ReplicaID) })
}

func dissents(p *peers.Peer) bool { return p != nil && p.ReplicaID != 0 && p.Greeting.Dissent != 0 }

// overruled reports whether a dissenting peer is known to be wrong.
func (a *Arbiter) overruled(p *peers.Peer) bool {
	return p.Greeting.Overruled || a.asked >= p.Greeting.Dissent && a.member.View().Holders.Majority(func(replicaID uint64) bool {
		other := a.peers.WithReplica(replicaID)
		return replicaID == a.member.Replica.ReplicaID() || other != nil && !dissents(other) && other.Greeting.Upholds >= a.asked
	})
}

// chooseRefill names one replica at a time, and only one that the majority can do without.
func (a *Arbiter) chooseRefill() {
	if dissents(a.peers.WithReplica(a.refill)) {
		return
	}
	a.refill = 0
	for _, p := range a.peers.All {
		others := func(replicaID uint64) bool { return replicaID != p.ReplicaID && a.peers.Ready(replicaID) }
		if dissents(p) && a.overruled(p) && a.member.View().Needed().Majority(others) {
			a.refill = p.ReplicaID
			return
		}
	}
}

// Announce adds the member's part to its presence.
func (a *Arbiter) Announce(now *msg.Presence) {
	r := a.member.Replica
	if r == nil || !a.member.Active() {
		now.Mute = !a.member.View().HasFormat3Rules()
		return
	}
	dissent := r.Dissent()
	now.Accord = msg.Accord{Dissent: dissent.Index, Overruled: dissent.Overruled, Asks: a.asked, Upholds: a.upholds, Refill: a.refill, Finding: r.Inspected().Finding, Sources: r.Sources()}
	now.Unreadable, now.Withholds = a.cannotRead(), a.withholding()
	now.Unopened, now.Split = a.unopened, a.unopened != "" && a.split
	if !a.member.View().HasFormat3Rules() {
		// A copy may yet be vouched for, or give way to its original.
		now.Mute = r.Standing() == replica.Copied
		now.Tally, now.Stateless = a.tally(), a.member.Saved() == nil && !now.Mute
	}
}

// Stopped says why the Body does not run, if a difference of states is the cause, and whether only the owner can end that.
func (a *Arbiter) Stopped() (why string, split bool) {
	view := a.member.View()
	if a.unopened != "" {
		return a.unopened, a.split
	}
	if why = a.withholding(); why != "" {
		return why, false
	}
	if leader := a.peers.Leading(); leader != nil {
		return cmp.Or(leader.Greeting.Unopened, leader.Greeting.Withholds), leader.Greeting.Split
	}
	var names []string
	agrees := func(replicaID uint64) bool {
		if r := a.member.Replica; r != nil && r.ReplicaID() == replicaID {
			return r.Dissent().Index == 0
		}
		return !dissents(a.peers.WithReplica(replicaID))
	}
	for _, holder := range view.Roster().All() {
		if !agrees(holder.ReplicaID) {
			names = append(names, holder.Name)
		}
	}
	if len(names) == 0 || a.member.Leads {
		return "", false
	}
	return "the state on " + english.WordSeries(names, "and") + " differs from the last leader's, and no majority of holders in reach agrees with that; every disk is kept",
		!view.Holders.Majority(func(replicaID uint64) bool { return agrees(replicaID) && !view.Blinded(replicaID) })
}

// Dissent is that of this member's replica, if it has one.
func (a *Arbiter) Dissent() ledger.Dissent {
	if a.member.Replica == nil {
		return ledger.Dissent{}
	}
	return a.member.Replica.Dissent()
}

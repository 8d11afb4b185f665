package body

import (
	"errors"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/lag"
	"github.com/hearthnet/bodyline/internal/core/leader"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

func (m *Member) pollElection() {
	if slices.ContainsFunc(m.peers.All, func(p *peers.Peer) bool { return p.Greeted && p.Greeting.Lag >= lag.Slow }) {
		m.local.Lag.Compare(m.local.Now)
	}
	hunger := m.local.Condition.Hunger
	if !m.local.Condition.Shared { // A lone Body is only late, and loses no inputs.
		hunger = min(hunger, lag.HeldUp)
	}
	m.local.Lag.Poll(&m.local.Round, hunger, m.local.Condition.Shared)
	r := m.local.Replica
	if r == nil || !r.Started() || !m.local.Active() {
		return
	}
	for _, waited := range []time.Duration{r.Stalled(m.local.Now), r.Clogged(m.local.Now)} {
		if waited > 0 && waited < timing.StallTime {
			m.local.WakeAt(m.local.Now + timing.StallTime - waited)
		}
	}
	if m.local.Stalled() {
		m.local.Lag.Stalled(m.local.Now)
	}
	if reason := m.reasonToResign(); reason != "" {
		m.local.Env.Log("giving up the lead", "reason", reason, "slow_disk", r.Slow(), "clogged", m.local.Clogged(), "shaky", m.election.Shaky(), "lag", m.local.Lag.Mean().Round(time.Millisecond))
		m.leader.Resign()
		m.advance()
		m.local.WakeAt(m.local.Now)
	}
	if m.election.Led() {
		m.election.Reset()
		return
	}
	if m.doubtBlind(); m.election.Poll() {
		m.check.RecollectBlind()
		m.announce() // ahead of the request for votes, or a voter would take itself for free in the new term
	}
	m.advance()
}

func (m *Member) reasonToResign() string {
	switch {
	case m.leader == nil:
		return ""
	case !m.local.MayLead() && !m.leader.PassesOn():
		return "it may not lead"
	}
	return m.leader.ReasonToResign()
}

// prepareReads indexes state for the runner that would read it at once after a loss. A host with few Bodies does
// that in rounds that it has anyway. One with many leaves it to the election's waits: a round that has something to say must not be held up.
func (m *Member) prepareReads(spoke bool) {
	switch saved := m.local.Saved(); {
	case saved == nil || saved.Remote():
	case !m.streamClient.welcomed:
		if spoke || saved.PrepareReads() {
			m.local.WakeAt(m.local.Now)
		} else if m.leader != nil {
			saved.Tidy() // as its first reader would
		}
	case !m.local.Condition.Shared:
		saved.PrepareReadsAtLeisure(m.local.Now)
	}
}

func (m *Member) lead(l *leader.Leader) {
	if m.leader != nil {
		m.leader.End()
	}
	m.leader, m.local.Leads = l, l != nil
}

// followRole makes the leader part exist exactly while Raft leads.
func (m *Member) followRole() {
	term := m.local.Replica.Leading()
	if m.leader != nil && m.leader.Term() != term {
		m.local.Env.Log("no longer leading", "term", m.leader.Term())
		m.lead(nil)
		m.local.WakeAt(m.local.Now)
	}
	if m.leader == nil && term != 0 {
		m.local.Env.Log("leading", "term", term)
		m.lead(leader.New(m.local, m.peers, m.clock, m.election, m.adopt, term))
		m.election.Won()
	}
	if l := m.leader; l != nil && l.MayOpen() && !m.local.Replica.LacksSegments() {
		if may, overrules := m.arbiter.MayOpen(); may {
			l.Open(overrules)
			m.local.WakeAt(m.local.Now)
		}
	}
}

// retireReplica gives up a replica that has gone back in time. The next boot asks for a new replica id.
func (m *Member) retireReplica(reason string) { m.retireAs(replica.Behind, reason) }

// retireOverruled does the same for one whose state the others have overruled.
func (m *Member) retireOverruled() {
	m.retireAs(replica.Overruled, "its state differs from that of the other holders")
}

func (m *Member) retireAs(standing replica.Standing, reason string) {
	if !m.local.Halting && !m.local.Forked {
		m.local.Env.Log("retiring this disk's replica", "replica_id", m.local.Replica.ReplicaID(), "reason", reason)
		m.local.Halting = true
		m.local.Replica.Condemn(standing, func() { m.restart(nil) })
		m.followRole()
	}
}

// handBack frees the disk of a member that no longer holds, and is not about to again.
func (m *Member) handBack() {
	r, self := m.local.Replica, m.View().Member(m.local.Self.Member)
	if r == nil || m.local.Halting || m.local.Forked || m.leader != nil || self != nil && (self.ReplicaID != 0 || m.View().KeepsCopy(self)) {
		return
	}
	if self == nil && m.config.SetsAside && r.LeftBehind(m.View()) {
		m.restart(nil)
	} else if r.HandBack(m.View()) {
		m.streamClient.stale = true
	}
}

// ChangesHolders reports whether this member's replica is amid a change of holders that a leader can end. It can leave no farewell meanwhile.
func (m *Member) ChangesHolders() bool {
	if m.local.Replica == nil || m.local.Replica.SavedView() == nil || !m.Led() {
		return false
	}
	_, settled := m.local.Replica.LastChange()
	return !settled
}

// Farewell is for a member that has handed over and is about to stop, perhaps with its machine. It may take no part afterwards.
// It calls done when the host may stop. That can be never, so the caller bounds its wait.
func (m *Member) Farewell(shuttingDown bool, done func()) {
	if !m.check.Farewell(shuttingDown, done) {
		done()
		return
	}
	m.local.Halting = true
	m.followRole()
}

// Vouch gives the owner's word that this member's files only changed owner, and that no rebooted member
// in reach has started from an old image. Those replicas then count again. The word on the files is on disk before done.
// The owner also says that the members named in off are switched off, or have restarted.
func (m *Member) Vouch(off []string, done func(error)) {
	if !m.local.Active() {
		done(errNothingToVouchFor)
		return
	}
	r := m.local.Replica
	switch rebooted, err := m.check.Vouch(off); {
	case err != nil:
		done(err)
	case r != nil && r.Touched():
		m.local.Halting = true
		r.Vouch(func() { done(nil); m.restart(nil) })
	case rebooted || m.arbiter.Vouch():
		done(nil)
	case r != nil && r.Standing() == replica.Copied:
		done(errors.New("this host cannot be vouched for: " + isACopy))
	default:
		done(errNothingToVouchFor)
	}
}

var errNothingToVouchFor = errors.New("this host's files have not changed owner, and no host waits after a reboot or an upgrade, so there is nothing to vouch for")

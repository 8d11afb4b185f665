package leader

import (
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/reconfig"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// reconfigurer makes the holders follow the members, one change at a time.
type reconfigurer struct {
	reconfigDue   time.Duration
	reconfiguring bool
	// absent says since when each replica has not been ready.
	absent        map[uint64]time.Duration
	reviewedIndex uint64
	reviewedAt    time.Duration
	// A standby is caught up if it holds the mark: what was saved at a review, long enough ago for it to have answered.
	mark     uint64
	markedAt time.Duration
	// filling has the holders that are new, and have yet to get the state.
	filling []uint64
	// standIns are the members without storage that should have replicas.
	standIns []ledger.MemberID
	// eligible counts the members that are worth waiting for, rather than make do with one holder.
	eligible int
	// shrinkAt is when an accepted shrink stops waiting for members that are not there, or 0.
	shrinkAt time.Duration
}

func (l *Leader) pollReconfig() {
	m := l.member
	// While the log grows, followers need to hear how much of it to keep.
	grown := l.saved.Index != l.reviewedIndex && m.Now-l.reviewedAt >= timing.KeepInterval
	if l.reconfiguring || !grown && (l.reconfigDue == timing.Never || !m.Due(l.reconfigDue)) {
		return
	}
	l.reconfigDue = timing.Never
	replicas := l.review()
	view := l.speculative.View
	if holders := view.Holders; len(holders.Outgoing) > 0 {
		// A leader that is on its way out hands over first.
		if slices.Contains(holders.Voters, m.Replica.ReplicaID()) && l.blobsHandedOver(holders.Voters) {
			l.reconfigure(&ledger.Reconfiguration{Holders: ledger.Holders{Voters: holders.Voters, Learners: holders.Learners}})
		}
	} else if len(view.Parting) > 0 {
		l.confirmSwap()
	} else if !l.enrolNewcomer(view) && !l.swapHolders(view, replicas) && !l.dropLearner(view) && len(l.filling) == 0 {
		l.removeRetired(view)
	}
	if l.reconfigDue != timing.Never {
		m.WakeAt(l.reconfigDue)
	}
}

// review rates every replica that could hold, and notes how much log the slowest still needs.
func (l *Leader) review() (replicas []reconfig.Replica) {
	m, view := l.member, l.speculative.View
	absent := map[uint64]time.Duration{}
	for _, id := range slices.Concat(view.Holders.Voters, view.Holders.Outgoing, view.Holders.Learners) {
		if !l.peers.Ready(id) {
			absent[id] = l.absentSince(id, view.MemberByReplica(id))
		}
	}
	l.absent, l.keepFrom, l.filling = absent, l.saved.Index, nil
	l.chooseStandIns()
	m.Replica.Progress(func(id, match uint64, flowing bool) {
		member := view.MemberByReplica(id)
		wanted, votes, ready := l.wants(member), view.Holders.Votes(id), l.peers.Ready(id)
		mayHold := member != nil && member.MayHold()
		replicaID := func(fitness reconfig.Fitness) reconfig.Replica {
			return reconfig.Replica{ID: id, Fitness: fitness, DialOnly: member != nil && len(member.Addrs) == 0, StandIn: mayHold && !member.Stores()}
		}
		if wanted && !ready {
			l.keepFrom = min(l.keepFrom, max(match, m.Replica.WorthReplaying()))
		} else if wanted {
			l.keepFrom = min(l.keepFrom, match)
		}
		if wanted && ready && votes && match == 0 && l.newcomer(member) {
			l.filling, l.reconfigDue = append(l.filling, id), min(l.reconfigDue, m.Now+timing.ReconfigInterval)
		}
		switch quiet := m.Now - absent[id]; {
		case !votes && (!wanted || !ready || l.leaving(member) || l.full(member)):
		case !votes && flowing && match >= l.mark && match > 0 && !l.lacksBlobs(id):
			replicas = append(replicas, replicaID(reconfig.Standby))
		case !votes:
			replicas, l.reconfigDue = append(replicas, replicaID(reconfig.Behind)), min(l.reconfigDue, m.Now+timing.ReconfigInterval)
		case !mayHold && !ready:
			replicas = append(replicas, replicaID(reconfig.Useless))
		case !mayHold:
			replicas = append(replicas, replicaID(reconfig.Unwanted))
		case ready && (!wanted || l.full(member)):
			replicas = append(replicas, replicaID(reconfig.Relieved))
		case ready:
			replicas = append(replicas, replicaID(reconfig.Serving))
		case quiet < timing.SwapAfter:
			replicas, l.reconfigDue = append(replicas, replicaID(reconfig.Napping)), min(l.reconfigDue, absent[id]+timing.SwapAfter)
		case quiet < timing.ShrinkAfter:
			replicas, l.reconfigDue = append(replicas, replicaID(reconfig.Silent)), min(l.reconfigDue, absent[id]+timing.ShrinkAfter)
		default:
			replicas = append(replicas, replicaID(reconfig.Gone))
		}
	})
	l.reviewedIndex, l.reviewedAt = l.saved.Index, m.Now
	if !slices.ContainsFunc(l.peers.All, func(p *peers.Peer) bool { return p.ReplicaID != 0 && m.Now < l.markedAt+2*p.RoundTrip(m.Now) }) {
		l.mark, l.markedAt = l.saved.Index, m.Now
	}
	return replicas
}

// absentSince counts from when this member lost a holder, even if that was before it led.
// Otherwise each election would put the swap off again.
func (l *Leader) absentSince(replicaID uint64, member *ledger.Member) time.Duration {
	if since, known := l.absent[replicaID]; known {
		return since
	}
	if member != nil {
		if p := l.peers.ByKey(member.Key); p != nil && !p.Up && p.Losses > 0 {
			return max(p.LostAt, l.member.Now-timing.SwapAfter+timing.RedialTime)
		}
	}
	return l.member.Now
}

// newcomer reports whether the boot that was given a member's replica is in touch.
func (l *Leader) newcomer(member *ledger.Member) bool {
	p := l.peers.ByKey(member.Key)
	return p != nil && p.Present() && p.Boot == member.ReplicaBoot
}

// enrolNewcomer gives a new replica id to a member that has a disk but no sound replica.
func (l *Leader) enrolNewcomer(view *ledger.View) bool {
	for _, link := range l.servers {
		member := view.Member(link.host.Member)
		if !l.wants(member) || !link.hasDisk() ||
			member.ReplicaID != 0 && (member.ReplicaID == link.hello.ReplicaID || member.ReplicaBoot == link.host.Boot) {
			continue
		}
		id := view.Height + 1
		holders := ledger.Holders{Voters: view.Holders.Voters, Learners: append(slices.Clone(view.Holders.Learners), id)}
		l.reconfigure(&ledger.Reconfiguration{Holders: holders, For: link.host, ReplicaID: id})
		return true
	}
	return false
}

func (l *Leader) swapHolders(view *ledger.View, replicas []reconfig.Replica) bool {
	voters := reconfig.ChooseVoters(replicas, len(view.Holders.Voters), view.Storers(), l.eligible, l.member.Replica.ReplicaID())
	next := ledger.Holders{Voters: voters, Outgoing: view.Holders.Voters}
	if slices.Equal(voters, view.Holders.Voters) || !next.Majority(l.canSave) {
		return false
	}
	for _, id := range slices.Concat(view.Holders.Voters, view.Holders.Learners) {
		if l.wants(view.MemberByReplica(id)) && !slices.Contains(voters, id) {
			next.Learners = append(next.Learners, id)
		}
	}
	if l.mayOpenEpoch() {
		l.reconfigure(&ledger.Reconfiguration{Holders: next})
	}
	return true
}

// canSave reports whether a replica could take the next entry, and not only vote.
func (l *Leader) canSave(replicaID uint64) bool {
	return l.peers.Ready(replicaID) && !slices.Contains(l.filling, replicaID)
}

func (l *Leader) dropLearner(view *ledger.View) bool {
	learners := view.Holders.Learners
	i := slices.IndexFunc(learners, func(id uint64) bool { return !l.wants(view.MemberByReplica(id)) })
	if i >= 0 {
		l.reconfigure(&ledger.Reconfiguration{Holders: ledger.Holders{Voters: view.Holders.Voters, Learners: slices.Concat(learners[:i], learners[i+1:])}})
	}
	return i >= 0
}

func (l *Leader) removeRetired(view *ledger.View) {
	for _, member := range view.Members {
		if member.Retiring && member.ReplicaID == 0 && !countsOn(view, member.ID) {
			l.decide(ledger.Command{Remove: &member.ID}, nil)
		}
	}
}

// reconfigure proposes a change of holders, in an entry of its own. One that changes who votes opens an epoch.
func (l *Leader) reconfigure(reconfigure *ledger.Reconfiguration) {
	l.endLingering()
	l.propose()
	l.reconfiguring = true
	// Followers use a configuration only once they know it is committed. One more saved entry
	// makes sure that a majority does, before the next change or the removal of a member.
	confirm := func() {
		if len(l.speculative.View.Parting) > 0 {
			l.reconfigured() // confirmSwap is that entry
		} else {
			l.confirm(l.reconfigured)
		}
	}
	if len(reconfigure.Holders.Outgoing) > 0 {
		roster := l.speculative.View.Name(reconfigure.Holders)
		if from, to := names(roster.Outgoing), names(roster.Holders); from == to {
			l.Replan("a holder's disk is being replaced", 0)
		} else {
			l.Replan("the holders are changing from "+from+" to "+to, 0)
		}
		l.openEpoch(reconfigure, reconfigure.Holders, confirm)
	} else {
		l.decide(ledger.Command{Reconfiguration: reconfigure}, func(ledger.Result) { confirm() })
	}
	if entry := l.takeEntry(); !l.broken && !l.member.Replica.ProposeReconfiguration(entry, reconfigure.Holders) {
		l.fail("Raft dropped a change of holders")
	}
}

// confirmSwap follows the end of a joint state, once that is applied, with the epoch of the new holders alone.
func (l *Leader) confirmSwap() {
	if holders := l.speculative.View.Holders; l.mayOpenEpoch() {
		l.reconfiguring = true
		l.Replan("the holders are now "+names(l.speculative.View.Roster().Holders), 0)
		l.openEpoch(&ledger.Reconfiguration{Holders: holders, Confirms: true}, holders, l.reconfigured)
	}
}

// mayOpenEpoch is mayPlan for a change of holders, which is reviewed again if it must wait.
func (l *Leader) mayOpenEpoch() bool {
	may := l.mayPlan() && l.rest() == 0
	if !may {
		l.reconfigDue = min(l.reconfigDue, l.member.Now+timing.ReconfigInterval)
	}
	return may
}

func names(holders []ledger.Holder) string { return strings.Join(ledger.Names(holders), ", ") }

func (l *Leader) reconfigured() {
	l.reconfiguring, l.reconfigDue = false, 0
	l.member.WakeAt(l.member.Now)
}

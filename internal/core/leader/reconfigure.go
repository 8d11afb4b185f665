package leader

import (
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/reconfig"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// reconfigurer makes the holders follow the members, one change at a time.
type reconfigurer struct {
	reconfigDue   time.Duration
	reconfiguring bool
	reviewedIndex uint64
	reviewedAt    time.Duration
	// trailed is set while much log is kept for a replica that is catching up.
	trailed bool
	fitness
	// standIns are the members without storage that should have replicas.
	standIns []view.MemberID
	tooSmall msg.IDSet
	// eligible counts the members that are worth waiting for, rather than make do with one holder.
	eligible int
	// shrinkAt is when an accepted shrink stops waiting for members that are not there, or 0.
	shrinkAt time.Duration
}

func (l *Leader) pollReconfig() {
	m := l.member
	// While the log grows, or a replica catches up, all need to hear how much of it to keep.
	moved := (l.saved.Index != l.reviewedIndex || l.trailed) && m.Now-l.reviewedAt >= timing.KeepInterval
	if l.reconfiguring || !moved && (l.reconfigDue == timing.Never || !m.Due(l.reconfigDue)) {
		return
	}
	l.reconfigDue = timing.Never
	l.recordShares()
	replicas := l.review()
	l.releaseLog()
	v := l.speculative.View
	l.noteChasers(replicas)
	l.watchClosers()
	m.SoonAlone = l.losesLastStandby(v)
	if holders := v.Holders; len(holders.Outgoing) > 0 {
		// A leader that is on its way out hands over first.
		if slices.Contains(holders.Voters, m.Replica.ReplicaID()) && l.blobsHandedOver(holders) {
			l.reconfigure(&record.Reconfiguration{Holders: view.Holders{Voters: holders.Voters, Learners: holders.Learners}})
		}
	} else if len(v.Parting) > 0 {
		l.confirmSwap()
	} else if !l.enrolNewcomer(v) && !l.swapHolders(v, replicas) && !l.dropLearner(v) && !l.awaitsArrival(v) {
		l.removeRetired(v)
	}
	if l.reconfigDue != timing.Never {
		m.WakeAt(l.reconfigDue)
	}
}

// enrolNewcomer gives a new replica id to a member that has a disk but no sound replica.
func (l *Leader) enrolNewcomer(v *view.View) bool {
	for _, link := range l.servers {
		member := v.Member(link.host.Member)
		if !l.wants(member) || !link.hasDisk() ||
			member.ReplicaID != 0 && (member.ReplicaID == link.hello.ReplicaID || member.ReplicaBoot == link.host.Boot) {
			continue
		}
		id := v.Height + 1
		holders := view.Holders{Voters: v.Holders.Voters, Learners: append(slices.Clone(v.Holders.Learners), id)}
		l.reconfigure(&record.Reconfiguration{Holders: holders, For: link.host, ReplicaID: id})
		return true
	}
	return false
}

func (l *Leader) swapHolders(v *view.View, replicas []reconfig.Replica) bool {
	voters := reconfig.ChooseVoters(replicas, l.storers(v), l.eligible, l.member.Replica.ReplicaID())
	next := view.Holders{Voters: voters, Outgoing: v.Holders.Voters}
	if slices.Equal(voters, v.Holders.Voters) || !v.Holders.Majority(l.canSave) {
		return false
	}
	if !l.couldHandOver(next) {
		l.reconfigDue = min(l.reconfigDue, l.member.Now+timing.ReconfigInterval)
		return false
	}
	for _, id := range slices.Concat(v.Holders.Voters, v.Holders.Learners) {
		if l.wants(v.MemberByReplica(id)) && !slices.Contains(voters, id) {
			next.Learners = append(next.Learners, id)
		}
	}
	if l.mayOpenEpoch() {
		l.reconfigure(&record.Reconfiguration{Holders: next})
	}
	return true
}

func (l *Leader) dropLearner(v *view.View) bool {
	learners := v.Holders.Learners
	i := slices.IndexFunc(learners, func(id uint64) bool { return !l.wants(v.MemberByReplica(id)) })
	if l.member.SoonAlone && !l.provenAlone(v) {
		l.reconfigDue = min(l.reconfigDue, l.member.Now+timing.ReconfigInterval)
		return false
	}
	if i >= 0 {
		l.reconfigure(&record.Reconfiguration{Holders: view.Holders{Voters: v.Holders.Voters, Learners: slices.Concat(learners[:i], learners[i+1:])}})
	}
	return i >= 0
}

// losesLastStandby reports whether a lone holder has standbys in touch, and all of them are to go.
func (l *Leader) losesLastStandby(view *view.View) (loses bool) {
	if len(view.Holders.Voters) != 1 || len(view.Holders.Outgoing) > 0 {
		return false
	}
	for _, id := range view.Holders.Learners {
		if member := view.MemberByReplica(id); member != nil && l.ready[id] != nil {
			if l.wants(member) && l.ready[id].arrived {
				return false
			}
			loses = loses || !l.wants(member)
		}
	}
	return loses
}

// provenAlone reports whether a lone holder has read its copy, and mended what blobs it can.
func (l *Leader) provenAlone(view *view.View) bool {
	return l.majority(view.Holders, func(h msg.Holdings) bool {
		return h.Height != 0 && (h.LacksSince == 0 || h.LacksSince > max(l.mark, 1) || h.Missing.Only)
	})
}

func (l *Leader) removeRetired(view *view.View) {
	for _, member := range view.Members {
		if member.Retiring && member.ReplicaID == 0 && !countsOn(view, member.ID) && !l.awaitsCloser(member.ID) {
			l.decide(record.Command{Remove: &member.ID}, nil)
		}
	}
}

// reconfigure proposes a change of holders, in an entry of its own. One that changes who votes opens an epoch.
func (l *Leader) reconfigure(reconfigure *record.Reconfiguration) {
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
		l.decide(record.Command{Reconfiguration: reconfigure}, func(record.Result) { confirm() })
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
		l.openEpoch(&record.Reconfiguration{Holders: holders, Confirms: true}, holders, l.reconfigured)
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

func names(holders []view.Holder) string { return strings.Join(view.Names(holders), ", ") }

func (l *Leader) reconfigured() {
	l.reconfiguring, l.reconfigDue = false, 0
	l.member.WakeAt(l.member.Now)
}

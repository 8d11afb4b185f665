package leader

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/reconfig"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// fitness is the one test of whether a replica could stand in for another: it is ready, and has the log and the
// blobs up to a mark. The choice of holders, removals and every member's status go by it.
type fitness struct {
	// absent says since when each replica has not been ready, and unseen the same of members without one.
	absent map[uint64]time.Duration
	unseen map[view.MemberID]time.Duration
	// unfilled lists the absent that had yet to arrive when they left, or that the last leader may have been waiting for.
	unfilled []uint64
	// ready has the others.
	ready map[uint64]*standing
	// mark is where the saved log ended a while ago. It stays put for that long, so one that trails steadily reaches it.
	mark, nextMark uint64
	markedAt       time.Duration
	unfit          msg.IDSet
}

// standing is that of a replica which is ready.
type standing struct {
	// met is where the saved log ended when it became so, and arrived is set once it has been fit since.
	met     uint64
	arrived bool
	// hasLog says that it could take the next entry, and not only vote.
	hasLog, fit bool
	fitAt       time.Duration
	// Until steadyAt, another absence only carries on the one that began at leftAt.
	leftAt, steadyAt time.Duration
}

// Unfit lists the replicas that fail the test.
func (l *Leader) Unfit() msg.IDSet { return l.unfit }

// inheritDoubts lists the replicas that the last leader found unfit or had away, or all if this process has heard no leader.
func (l *Leader) inheritDoubts() {
	view, last := l.member.View(), l.peers.Unfit
	for _, id := range slices.Concat(view.Holders.Voters, view.Holders.Outgoing, view.Holders.Learners) {
		if id != l.member.Replica.ReplicaID() && (!l.peers.KnowsUnfit || last.Has(id) || slices.Contains(view.Plan.Away, id)) {
			l.unfit, l.unfilled = l.unfit.With(id), append(l.unfilled, id)
		}
	}
}

// review rates every replica that could hold, and notes how much log the slowest still needs.
func (l *Leader) review() (replicas []reconfig.Replica) {
	m, view := l.member, l.speculative.View
	l.moveMark()
	l.noteAbsences(view)
	l.chooseStandIns()
	doubted := l.unfit
	l.keepFrom, l.unfit, l.trailed = l.saved.Index, "", false
	// A new leader has yet to hear from those that its first commit did not need, and goes by what was known of them.
	informed := l.passed(l.openedAt + timing.ReconfigInterval + 2*l.peers.LongestTrip(view.Holders))
	m.Replica.Progress(func(id, match uint64, flowing bool) {
		member, s := view.MemberByReplica(id), l.ready[id]
		if s != nil {
			l.judge(id, s, match, flowing)
		}
		if s == nil || !s.fit && (informed || doubted.Has(id)) {
			l.unfit = l.unfit.With(id)
		}
		if l.wants(member) && s == nil {
			l.keepFrom = min(l.keepFrom, max(match, m.Replica.WorthReplaying()))
		} else if l.wants(member) {
			l.keepFrom = min(l.keepFrom, match)
			l.trailed = l.trailed || m.Replica.LogBytes(match, l.saved.Index) >= spareLogBytes
		}
		if rating, counts := l.rate(id, member, s); counts {
			replicas = append(replicas, reconfig.Replica{
				ID: id, Fitness: rating, Lags: s != nil && !s.fit,
				DialOnly: member != nil && len(member.Addrs) == 0, StandIn: member != nil && member.MayHold() && !member.Stores(),
			})
		}
	})
	l.reviewedIndex, l.reviewedAt = l.saved.Index, m.Now
	return replicas
}

func (l *Leader) moveMark() {
	wait := timing.CatchUpTime + 2*l.peers.LongestTrip(l.saved.View.Holders)
	if l.member.Now >= l.markedAt+wait {
		l.mark, l.nextMark, l.markedAt = l.nextMark, l.saved.Index, l.member.Now
	}
	if l.mark != l.saved.Index {
		l.reconfigDue = min(l.reconfigDue, l.markedAt+wait)
	}
}

func (l *Leader) noteAbsences(v *view.View) {
	absent, ready, unseen := map[uint64]time.Duration{}, map[uint64]*standing{}, map[view.MemberID]time.Duration{}
	for _, id := range slices.Concat(v.Holders.Voters, v.Holders.Outgoing, v.Holders.Learners) {
		switch {
		case !l.peers.Ready(id):
			absent[id] = l.absentSince(id)
		case l.ready[id] == nil:
			ready[id] = &standing{met: l.saved.Index, fitAt: l.member.Now}
			if since, was := l.absent[id]; was {
				ready[id].leftAt, ready[id].steadyAt = since, l.member.Now+timing.SteadyTime
			}
		default:
			ready[id] = l.ready[id]
		}
	}
	for i := range v.Members {
		member := &v.Members[i]
		if link := l.serverOf(member); member.ReplicaID == 0 && (link == nil || !link.hasDisk()) {
			if since, known := l.unseen[member.ID]; known {
				unseen[member.ID] = since
			} else {
				unseen[member.ID] = l.member.Now
			}
		}
	}
	l.unfilled = slices.DeleteFunc(slices.Clone(v.Holders.Voters), func(id uint64) bool { return ready[id] != nil || !l.yetToArrive(id) })
	l.absent, l.ready, l.unseen = absent, ready, unseen
}

// absentSince goes by the plan, which dates a holder's absence for all leaders.
func (l *Leader) absentSince(replicaID uint64) time.Duration {
	if since, known := l.absent[replicaID]; known {
		return since
	}
	if s := l.ready[replicaID]; s != nil && l.member.Now < s.steadyAt {
		return s.leftAt
	}
	if since, dated := l.speculative.View.Plan.AwaySince[replicaID]; dated && l.ready[replicaID] == nil {
		return l.member.Now - max(0, time.Duration(l.clock.BodyTime(l.speculative)-since))
	}
	return l.member.Now
}

// dateAbsences gives a plan's AwaySince.
func (l *Leader) dateAbsences(away []uint64) (since map[uint64]int64) {
	for _, replicaID := range away {
		if since == nil {
			since = map[uint64]int64{}
		}
		since[replicaID] = l.clock.BodyTime(l.speculative) - int64(l.member.Now-l.absentSince(replicaID))
	}
	return since
}

func (l *Leader) judge(replicaID uint64, s *standing, match uint64, flowing bool) {
	mark, own := max(l.mark, s.met), replicaID == l.member.Replica.ReplicaID()
	s.hasLog = own || flowing && match >= mark
	if s.fit = s.hasLog && l.hasBlobs(replicaID, mark); s.fit {
		s.arrived, s.fitAt = true, l.member.Now
	} else {
		l.reconfigDue = min(l.reconfigDue, l.member.Now+timing.ReconfigInterval)
	}
}

// hasBlobs reports whether a replica has its state, and those that were in use by a mark. It need not have one that all lack.
func (l *Leader) hasBlobs(replicaID, mark uint64) bool {
	for _, link := range l.servers {
		if since := link.holdings.LacksSince; link.holdings.ReplicaID == replicaID && since != 0 {
			return since > mark || link.holdings.Missing.Only || !slices.ContainsFunc(l.servers, func(other *streamServer) bool {
				s := l.ready[other.hello.ReplicaID]
				return s != nil && s.hasLog && (other.holdings.LacksSince == 0 || other.holdings.LacksSince > since)
			})
		}
	}
	p := l.peers.WithReplica(replicaID)
	return p == nil || !p.Greeting.Installing
}

// rate leaves out a learner that could not be asked to hold. s is nil for a replica that is not ready.
func (l *Leader) rate(replicaID uint64, member *view.Member, s *standing) (rating reconfig.Fitness, counts bool) {
	wanted, mayHold := l.wants(member), member != nil && member.MayHold()
	if !l.speculative.View.Holders.Votes(replicaID) {
		if s == nil || !wanted || l.leaving(member) || l.full(member) {
			return 0, false
		} else if s.fit {
			return reconfig.Standby, true
		}
		return reconfig.Behind, true
	}
	switch {
	case !mayHold && s == nil:
		return reconfig.Useless, true
	case !mayHold:
		return reconfig.Unwanted, true
	case s == nil && !l.outlasted(l.absent[replicaID], timing.SwapAfter):
		return reconfig.Napping, true
	case s == nil && !l.outlasted(l.absent[replicaID], timing.ShrinkAfter):
		return reconfig.Silent, true
	case s == nil:
		return reconfig.Gone, true
	case !s.fit && !l.outlasted(s.fitAt, timing.SwapAfter):
		return reconfig.Napping, true
	case !s.fit:
		return reconfig.Lagging, true
	case !wanted || l.full(member):
		return reconfig.Relieved, true
	}
	return reconfig.Serving, true
}

// storers counts the members with storage that hold, or have not been away for long.
func (l *Leader) storers(view *view.View) (count int) {
	for i := range view.Members {
		member := &view.Members[i]
		since, away := l.absent[member.ReplicaID]
		if member.ReplicaID == 0 {
			since, away = l.unseen[member.ID]
		}
		if member.Stores() && l.wants(member) && (!away || view.Holders.Votes(member.ReplicaID) || !l.outlasted(since, timing.SwapAfter)) {
			count++
		}
	}
	return count
}

// canSave reports whether a replica could take the next entry, and not only vote.
func (l *Leader) canSave(replicaID uint64) bool {
	return l.ready[replicaID] != nil && l.ready[replicaID].hasLog
}

// awaitsArrival reports whether a holder that is new, or back, has yet to get the data. One that is lost meanwhile must not keep a stolen device in.
func (l *Leader) awaitsArrival(view *view.View) bool {
	return slices.ContainsFunc(view.Holders.Voters, func(id uint64) bool {
		return l.yetToArrive(id) && (l.ready[id] != nil || !l.outlasted(l.absent[id], timing.SwapAfter))
	})
}

func (l *Leader) yetToArrive(replicaID uint64) bool {
	return l.ready[replicaID] != nil && !l.ready[replicaID].arrived || slices.Contains(l.unfilled, replicaID)
}

// outlasted reports whether something that began at since has gone on for so long. A new leader waits a moment in any case,
// since it may have been the one that was away.
func (l *Leader) outlasted(since, patience time.Duration) bool {
	return l.passed(max(since+patience, l.openedAt+timing.RedialTime))
}

// passed has the holders reviewed at a moment, unless that has come.
func (l *Leader) passed(moment time.Duration) bool {
	if l.member.Now < moment {
		l.reconfigDue = min(l.reconfigDue, moment)
	}
	return l.member.Now >= moment
}

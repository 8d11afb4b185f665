package holders

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/msg"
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
func (f *fitness) Unfit() msg.IDSet { return f.unfit }

// InheritDoubts begins a term with the replicas that the last leader found unfit or had away.
// If those are not known, all but the leader's own are doubted.
func (f *fitness) InheritDoubts(v *view.View, own uint64, unfit msg.IDSet, known bool) {
	for _, id := range slices.Concat(v.Holders.Voters, v.Holders.Outgoing, v.Holders.Learners) {
		if id != own && (!known || unfit.Has(id) || slices.Contains(v.Plan.Away, id)) {
			f.unfit, f.unfilled = f.unfit.With(id), append(f.unfilled, id)
		}
	}
}

func (r review) rateAll() {
	doubted := r.unfit
	r.rated, r.unfit = r.rated[:0], ""
	// A new leader has yet to hear from those that its first commit did not need, and goes by what was known of them.
	informed := r.passed(r.OpenedAt + timing.ReconfigInterval + 2*r.Trip)
	for _, p := range r.Progress {
		member, s := r.View.MemberByReplica(p.ID), r.ready[p.ID]
		if s != nil {
			r.judge(p, s)
		}
		if s == nil || !s.fit && (informed || doubted.Has(p.ID)) {
			r.unfit = r.unfit.With(p.ID)
		}
		if rating, counts := r.rate(p.ID, member, s); counts {
			r.rated = append(r.rated, Replica{
				ID: p.ID, Fitness: rating, Lags: s != nil && !s.fit,
				DialOnly: member != nil && len(member.Addrs) == 0, StandIn: member != nil && member.MayHold() && !r.View.KeepsCopy(member),
				Sleeper: r.View.Sleeps(member), Remote: member != nil && member.Remote,
			})
		}
	}
}

func (r review) moveMark() {
	wait := timing.CatchUpTime + 2*r.SavedTrip
	if r.Now >= r.markedAt+wait {
		r.mark, r.nextMark, r.markedAt = r.nextMark, r.SavedIndex, r.Now
	}
	if r.mark != r.SavedIndex {
		r.Due = min(r.Due, r.markedAt+wait)
	}
}

func (r review) judge(p Progress, s *standing) {
	mark, own := max(r.mark, s.met), p.ID == r.Own
	s.hasLog = own || p.Flowing && p.Match >= mark
	if s.fit = s.hasLog && r.hasBlobs(p, mark); s.fit {
		s.arrived, s.fitAt = true, r.Now
	} else {
		r.lookAgainSoon()
	}
}

// hasBlobs reports whether a replica has its state, and those that were in use by a mark. It need not have one that all lack.
func (r review) hasBlobs(p Progress, mark uint64) bool {
	for _, host := range r.Hosts {
		if since := host.Holdings.LacksSince; host.Holdings.ReplicaID == p.ID && since != 0 {
			return since > mark || host.Holdings.Missing.Only || !slices.ContainsFunc(r.Hosts, func(other Host) bool {
				s := r.ready[other.Hello.ReplicaID]
				return s != nil && s.hasLog && (other.Holdings.LacksSince == 0 || other.Holdings.LacksSince > since)
			})
		}
	}
	return !p.Installing
}

// rate leaves out a learner that could not be asked to hold. s is nil for a replica that is not ready.
func (r review) rate(replicaID uint64, member *view.Member, s *standing) (rating Fitness, counts bool) {
	wanted, mayHold := r.maySeat(member), member != nil && member.MayHold()
	if !r.View.Holders.Votes(replicaID) {
		if s == nil || !wanted || r.leaving(member) || r.full(member) {
			return 0, false
		} else if s.fit {
			return Standby, true
		}
		return Behind, true
	}
	switch {
	case !mayHold && s == nil:
		return Useless, true
	case !mayHold:
		return Unwanted, true
	case s == nil && !r.outlasted(r.absent[replicaID], timing.SwapAfter):
		return Napping, true
	case s == nil && slices.Contains(r.Starting, member.ID) && !r.outlasted(r.absent[replicaID], timing.ShrinkAfter):
		return Napping, true // its replay costs less than a change of holders
	case s == nil && !r.outlasted(r.absent[replicaID], timing.ShrinkAfter):
		return Silent, true
	case s == nil:
		return Gone, true
	case !s.fit && !r.outlasted(s.fitAt, timing.SwapAfter):
		return Napping, true
	case !s.fit:
		return Lagging, true
	case !wanted || r.full(member):
		return Relieved, true
	}
	return Serving, true
}

// canSave reports whether a replica could take the next entry, and not only vote.
func (r review) canSave(replicaID uint64) bool {
	return r.ready[replicaID] != nil && r.ready[replicaID].hasLog
}

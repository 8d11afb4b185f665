package holders

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

func (r review) noteAbsences() {
	v := r.View
	absent, ready, unseen := map[uint64]time.Duration{}, map[uint64]*standing{}, map[view.MemberID]time.Duration{}
	for _, id := range slices.Concat(v.Holders.Voters, v.Holders.Outgoing, v.Holders.Learners) {
		switch {
		case !slices.Contains(r.Ready, id):
			absent[id] = r.absentSince(id, &v.Plan, r.Now, r.Time)
		case r.ready[id] == nil:
			ready[id] = &standing{met: r.SavedIndex, fitAt: r.Now}
			if since, was := r.absent[id]; was {
				ready[id].leftAt, ready[id].steadyAt = since, r.Now+timing.SteadyTime
			}
		default:
			ready[id] = r.ready[id]
		}
	}
	for i := range v.Members {
		member := &v.Members[i]
		if host := r.hostOf(member); member.ReplicaID == 0 && (host == nil || !host.hasDisk()) {
			if since, known := r.unseen[member.ID]; known {
				unseen[member.ID] = since
			} else {
				unseen[member.ID] = r.Now
			}
		}
	}
	r.unfilled = slices.DeleteFunc(slices.Clone(v.Holders.Voters), func(id uint64) bool { return ready[id] != nil || !r.yetToArrive(id) })
	r.absent, r.ready, r.unseen = absent, ready, unseen
}

// Absent reports whether the last review found a replica not ready, and since when.
func (f *fitness) Absent(replicaID uint64) (since time.Duration, absent bool) {
	since, absent = f.absent[replicaID]
	return since, absent
}

// absentSince goes by the plan, which dates a holder's absence for all leaders.
func (f *fitness) absentSince(replicaID uint64, last *view.Plan, now time.Duration, bodyTime int64) time.Duration {
	if since, known := f.absent[replicaID]; known {
		return since
	}
	if s := f.ready[replicaID]; s != nil && now < s.steadyAt {
		return s.leftAt
	}
	if since, dated := last.AwaySince[replicaID]; dated && f.ready[replicaID] == nil {
		return now - max(0, time.Duration(bodyTime-since))
	}
	return now
}

// DateAbsences gives the AwaySince of the plan that follows last. The steady clock reads now at the Body's time bodyTime.
func (f *fitness) DateAbsences(away []uint64, last *view.Plan, now time.Duration, bodyTime int64) (since map[uint64]int64) {
	for _, replicaID := range away {
		if since == nil {
			since = map[uint64]int64{}
		}
		since[replicaID] = bodyTime - int64(now-f.absentSince(replicaID, last, now, bodyTime))
	}
	return since
}

// storers counts the members with storage that stay on, and that hold or have not been away for long.
func (r review) storers() (count int) {
	for i := range r.View.Members {
		member := &r.View.Members[i]
		since, away := r.absent[member.ReplicaID]
		if member.ReplicaID == 0 {
			since, away = r.unseen[member.ID]
		}
		if r.View.KeepsCopy(member) && !r.View.Sleeps(member) && r.Wants(member) && (!away || r.View.Holders.Votes(member.ReplicaID) || !r.outlasted(since, timing.SwapAfter)) {
			count++
		}
	}
	return count
}

// awaitsArrival reports whether a holder that is new, or back, has yet to get the data. One that is lost meanwhile must not keep a stolen device in.
func (r review) awaitsArrival() bool {
	return slices.ContainsFunc(r.View.Holders.Voters, func(id uint64) bool {
		return r.yetToArrive(id) && (r.ready[id] != nil || !r.outlasted(r.absent[id], timing.SwapAfter))
	})
}

func (r review) yetToArrive(replicaID uint64) bool {
	return r.ready[replicaID] != nil && !r.ready[replicaID].arrived || slices.Contains(r.unfilled, replicaID)
}

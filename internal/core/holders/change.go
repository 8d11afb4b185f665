package holders

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Next returns the change of holders to propose, or nil. One that has outgoing voters, or that confirms
// the end of a joint state, must open an epoch. With no change, settled says whether retired members may be removed.
func (s *Steward) Next(f *Facts) (change *record.Reconfiguration, settled bool) {
	r, now := review{s, f}, f.View.Holders
	if len(now.Outgoing) > 0 {
		// A leader that is on its way out hands over first.
		if slices.Contains(now.Voters, f.Own) && r.blobsHandedOver(now) {
			change = &record.Reconfiguration{Holders: view.Holders{Voters: now.Voters, Learners: now.Learners}}
		}
		return change, false
	}
	if len(f.View.Parting) > 0 {
		return &record.Reconfiguration{Holders: now, Confirms: true}, false
	}
	if change = r.enrolNewcomer(); change == nil {
		change = r.swapVoters()
	}
	if change == nil {
		change = r.dropLearner()
	}
	return change, change == nil && !r.awaitsArrival() && !r.feedsBarred()
}

// feedsBarred reports whether a barred member still gets the log for nothing. The removal that barred it is not over until that ends.
func (r review) feedsBarred() bool {
	return slices.ContainsFunc(r.View.Holders.Learners, func(id uint64) bool {
		member := r.View.MemberByReplica(id)
		return member != nil && r.View.Barred(member) && !r.Wants(member)
	})
}

// enrolNewcomer gives a new replica id to a member that has a disk but no sound replica.
func (r review) enrolNewcomer() *record.Reconfiguration {
	v := r.View
	for _, host := range r.Hosts {
		member := v.Member(host.Member)
		if !r.Wants(member) || !host.hasDisk() ||
			member.ReplicaID != 0 && (member.ReplicaID == host.Hello.ReplicaID || member.ReplicaBoot == host.Boot) {
			continue
		}
		id := v.Height + 1
		holders := view.Holders{Voters: v.Holders.Voters, Learners: append(slices.Clone(v.Holders.Learners), id)}
		return &record.Reconfiguration{Holders: holders, For: host.Host, ReplicaID: id}
	}
	return nil
}

func (r review) swapVoters() *record.Reconfiguration {
	v := r.View
	voters := ChooseVoters(r.rated, r.storers(), r.eligible, r.Own)
	next := view.Holders{Voters: voters, Outgoing: v.Holders.Voters}
	if slices.Equal(voters, v.Holders.Voters) || r.bringsNight(voters) || !v.Holders.Majority(r.seesItThrough) {
		return nil
	}
	if !r.couldHandOver(next) || r.strandsSegments(next) {
		r.lookAgainSoon()
		return nil
	}
	for _, id := range slices.Concat(v.Holders.Voters, v.Holders.Learners) {
		if r.Wants(v.MemberByReplica(id)) && !slices.Contains(voters, id) {
			next.Learners = append(next.Learners, id)
		}
	}
	return &record.Reconfiguration{Holders: next}
}

// seesItThrough reports whether a change can count on a replica. One that is stopping would leave it half done, and lose its farewell by that.
func (r review) seesItThrough(replicaID uint64) bool {
	return r.canSave(replicaID) && !slices.ContainsFunc(r.Hosts, func(host Host) bool {
		return host.Hello.ReplicaID == replicaID && host.Hello.Condition.Leaving && !host.Hello.Condition.Sleeping
	})
}

func (r review) dropLearner() *record.Reconfiguration {
	v := r.View
	learners := v.Holders.Learners
	i := slices.IndexFunc(learners, func(id uint64) bool { return !r.Wants(v.MemberByReplica(id)) })
	if r.LosesLastStandby(v) && !r.provenAlone() {
		r.lookAgainSoon()
		return nil
	}
	if i < 0 {
		return nil
	}
	return &record.Reconfiguration{Holders: view.Holders{Voters: v.Holders.Voters, Learners: slices.Concat(learners[:i], learners[i+1:])}}
}

// Chasers lists the replicas that are ready and lack some of the log, and that vote or would if they had it.
// A home that has its own majority does not slow down for a remote holder.
func (s *Steward) Chasers(f *Facts) (chasers []uint64) {
	var hoped []uint64
	for _, r := range s.rated {
		if standing := s.ready[r.ID]; standing == nil || standing.hasLog {
			continue
		}
		if member := f.View.MemberByReplica(r.ID); member != nil && member.Remote && f.View.MajorityAtHome(review{s, f}.canSave) {
			continue
		}
		if r.Fitness == Behind && hoped == nil {
			hoped = ChooseVoters(caughtUp(s.rated), review{s, f}.storers(), s.eligible, f.Own)
		}
		if slices.Contains(f.View.Holders.Voters, r.ID) || slices.Contains(hoped, r.ID) {
			chasers = append(chasers, r.ID)
		}
	}
	return chasers
}

// Arrivals lists the replicas at home that have yet to get the log since they came. One that has had it and lags again is just slow.
func (s *Steward) Arrivals(f *Facts) (arrivals []uint64) {
	for _, r := range s.rated {
		standing, member := s.ready[r.ID], f.View.MemberByReplica(r.ID)
		if standing != nil && !standing.hasLog && !standing.arrived && member != nil && !member.Remote {
			arrivals = append(arrivals, r.ID)
		}
	}
	return arrivals
}

func caughtUp(replicas []Replica) []Replica {
	replicas = slices.Clone(replicas)
	for i := range replicas {
		if replicas[i].Fitness == Behind {
			replicas[i].Fitness, replicas[i].Lags = Standby, false
		}
	}
	return replicas
}

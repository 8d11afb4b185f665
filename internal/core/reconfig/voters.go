// Package reconfig chooses the next set of holders, as a pure function of how fit each replica is.
//
// A set has one, three or five replicas, and two members that are alike never trade places. The caller judges
// fitness, and makes one change at a time.
package reconfig

import (
	"cmp"
	"slices"
)

// Fitness orders replicas by how much they are wanted as holders. A replica with no data yet beats one
// that is gone for good: it can vote, so the Body outlives another loss during the copy. It must
// be ready, and so on its disk, or a restart would lose it.
type Fitness int

// The degrees of fitness, from the best.
const (
	Serving  Fitness = iota // a holder that is ready
	Napping                 // a holder that has only just gone quiet
	Standby                 // a learner that is ready and caught up
	Relieved                // a holder that is ready, but short of room or standing in for a better member
	Silent                  // a holder that has been quiet for a while
	Gone                    // a holder that has been quiet for minutes
	Unwanted                // a holder that is ready, but whose member retires or declines
	Behind                  // a learner that is ready, and still catching up
	Useless                 // a holder that is neither wanted nor ready, as with a retired replica id
)

// Replica is one that could hold.
type Replica struct {
	ID      uint64
	Fitness Fitness
	// DialOnly marks a member without an address. Two such cannot reach each other.
	DialOnly bool
	// StandIn marks a member that offers no storage. It never counts toward five holders.
	StandIn bool
}

// ChooseVoters picks five, three or one of the replicas, in order of id. Of the members, eligible
// could be asked to hold, and storers of those offer storage.
func ChooseVoters(replicas []Replica, current, storers, eligible int, leader uint64) []uint64 {
	count := func(standIns bool, kinds ...Fitness) (n int) {
		for _, s := range replicas {
			if slices.Contains(kinds, s.Fitness) && (standIns || !s.StandIn) {
				n++
			}
		}
		return n
	}
	size := current
	switch {
	case count(false, Serving, Standby) >= 5:
		size = 5
	case eligible < 3:
		size = 1 // only after a shrink that the owner accepted, or once a host declines
	case current == 5 && storers-count(false, Gone) < 5, current == 1 && count(true, Serving, Standby) >= 3:
		size = 3
	}
	for i, s := range replicas {
		if s.Fitness == Napping && size < current {
			replicas[i].Fitness = Silent // a smaller set has no room for a holder that may not return
		}
	}
	// A member that can be dialled goes before one that cannot, if both are fit to hold.
	tier := func(s Replica) int {
		switch {
		case s.ID == leader && s.Fitness == Serving:
			return 0
		case s.Fitness <= Standby && !s.DialOnly:
			return 1
		}
		return 2
	}
	slices.SortFunc(replicas, func(a, b Replica) int {
		return cmp.Or(tier(a)-tier(b), cmp.Compare(a.Fitness, b.Fitness), cmp.Compare(a.ID, b.ID))
	})
	voters := make([]uint64, size)
	for i := range voters {
		voters[i] = replicas[i].ID
	}
	slices.Sort(voters)
	return voters
}

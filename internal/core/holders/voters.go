package holders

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
	Serving  Fitness = iota // a holder that is ready and caught up
	Napping                 // a holder that has only just gone quiet, or fallen behind
	Standby                 // a learner that is ready and caught up
	Relieved                // a holder that is ready, but short of room or standing in for a better member
	Lagging                 // a holder that is ready, and has been behind for a while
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
	// Sleeper marks a member that is away for hours at a time. It does not count toward five either.
	Sleeper bool
	// Remote marks a remote holder, which never holds alone, even if every other member declines.
	Remote bool
	// Lags marks a holder that is ready, but could not stand in for another just now.
	Lags bool
}

func (r Replica) votes() bool { return r.Fitness != Standby && r.Fitness != Behind }

// fit reports whether the Body could rely on the replica now.
func (r Replica) fit() bool {
	return !r.Lags && slices.Contains([]Fitness{Serving, Standby, Relieved, Unwanted}, r.Fitness)
}

// margin is how many of a set could be lost. It is negative if the set could not save now.
func margin(set []Replica) int {
	unfit := slices.DeleteFunc(slices.Clone(set), Replica.fit)
	return (len(set)-1)/2 - len(unfit)
}

func ids(set []Replica) (voters []uint64) {
	for _, r := range set {
		voters = append(voters, r.ID)
	}
	slices.Sort(voters)
	return voters
}

// ChooseVoters picks five, three or one of the replicas, in order of id. Of the members, eligible
// could be asked to hold, and storers offer storage, stay on, and either hold or could soon.
func ChooseVoters(replicas []Replica, storers, eligible int, leader uint64) []uint64 {
	count := func(standIns bool, kinds ...Fitness) (n int) {
		for _, s := range replicas {
			if slices.Contains(kinds, s.Fitness) && (standIns || !s.StandIn && !s.Sleeper) {
				n++
			}
		}
		return n
	}
	current := slices.DeleteFunc(slices.Clone(replicas), func(r Replica) bool { return !r.votes() })
	size := len(current)
	switch {
	case count(false, Serving, Standby) >= 5:
		size = 5
	case eligible < 3:
		size = 1 // only after a shrink that the owner accepted or chose, or once a host declines
	case size == 5 && storers-count(false, Gone) < 5, size == 1 && count(true, Serving, Standby) >= 3:
		size = 3
	}
	// While any holder is unfit, one that is fit does not give way to a member that is merely of a better kind.
	calm := count(true, Napping, Lagging, Silent, Gone, Useless) == 0
	rank := func(r Replica) Fitness {
		switch resizes := size != len(current); {
		case resizes && r.Fitness == Napping && r.Lags:
			return Lagging
		case resizes && r.Fitness == Napping:
			return Silent // a change that is made anyway does not wait for a holder that may not return
		case !calm && !resizes && r.Fitness == Relieved:
			return Napping
		}
		return r.Fitness
	}
	// Of the members that are fit to hold, those that can be dialled go first, and sleepers last.
	tier := func(r Replica) int {
		switch {
		case r.Remote && size == 1:
			return 4
		case r.ID == leader && r.Fitness == Serving && !r.Sleeper:
			return 0
		case rank(r) <= Standby && (!r.DialOnly && !r.Sleeper || !calm && size == len(current)):
			return 1
		case rank(r) <= Standby && !r.Sleeper:
			return 2
		}
		return 3
	}
	next := slices.SortedFunc(slices.Values(replicas), func(a, b Replica) int {
		return cmp.Or(tier(a)-tier(b), cmp.Compare(rank(a), rank(b)), first(!a.Sleeper, !b.Sleeper), cmp.Compare(a.ID, b.ID))
	})[:size]
	// There is no way back from a joint state, so the new set must be able to save at once.
	if margin(next) < 0 {
		return ids(current)
	}
	return ids(next)
}

package holders

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// eachSet visits every choice of n kinds, in any order.
func eachSet(kinds []Replica, n int, chosen []Replica, visit func([]Replica)) {
	if n == 0 {
		visit(chosen)
		return
	}
	for i, kind := range kinds {
		eachSet(kinds[i:], n-1, append(chosen[:len(chosen):len(chosen)], kind), visit)
	}
}

func count(set []Replica, match func(Replica) bool) int {
	return len(set) - len(slices.DeleteFunc(slices.Clone(set), match))
}

func TestNoChoiceOfUpToSevenMembersLowersTheLossesSurvived(t *testing.T) {
	testkit.Long(t)
	holderKinds := []Replica{
		{Fitness: Serving}, {Fitness: Serving, DialOnly: true}, {Fitness: Serving, StandIn: true}, {Fitness: Napping}, {Fitness: Napping, Lags: true},
		{Fitness: Relieved}, {Fitness: Relieved, StandIn: true}, {Fitness: Lagging, Lags: true}, {Fitness: Silent}, {Fitness: Gone}, {Fitness: Unwanted},
		{Fitness: Unwanted, Lags: true}, {Fitness: Useless},
	}
	learnerKinds := []Replica{{Fitness: Standby}, {Fitness: Standby, DialOnly: true}, {Fitness: Standby, StandIn: true}, {Fitness: Behind, Lags: true}}
	for _, size := range []int{1, 3, 5} {
		for learners := range 8 - size {
			eachSet(holderKinds, size, nil, func(holders []Replica) {
				eachSet(learnerKinds, learners, holders, func(all []Replica) {
					checkChoice(t, slices.Clone(all), size)
					slices.Reverse(all)
					checkChoice(t, slices.Clone(all), size)
					slices.Reverse(all)
				})
			})
		}
	}
}

func checkChoice(t *testing.T, all []Replica, size int) {
	for i := range all {
		all[i].ID = uint64(i + 1)
	}
	leaving := func(r Replica) bool { return r.Fitness == Unwanted || r.Fitness == Useless }
	storers := count(all, func(r Replica) bool { return !r.StandIn && !leaving(r) })
	current := slices.DeleteFunc(slices.Clone(all), func(r Replica) bool { return !r.votes() })
	chosen := ChooseVoters(all, storers, 3, 0)
	next := slices.DeleteFunc(slices.Clone(all), func(r Replica) bool { return !slices.Contains(chosen, r.ID) })
	dropped := slices.DeleteFunc(slices.Clone(current), func(r Replica) bool { return slices.Contains(chosen, r.ID) })
	asked := slices.ContainsFunc(dropped, func(r Replica) bool { return r.Fitness == Unwanted }) ||
		size == 5 && slices.ContainsFunc(current, func(r Replica) bool { return r.StandIn })
	spare := slices.ContainsFunc(all, func(r Replica) bool { return r.Fitness == Standby && !slices.Contains(chosen, r.ID) })
	caughtUp := func(r Replica) bool { return r.Fitness == Serving || r.Fitness == Standby }
	switch {
	case len(next)%2 == 0 || size > 1 && len(next) == 1:
		t.Fatalf("of %+v, %v is no set to choose", all, chosen)
	case len(dropped) > 0 && margin(next) < 0:
		t.Fatalf("of %+v, %v cannot save", all, chosen)
	case margin(next) < margin(current) && !asked:
		t.Fatalf("of %+v, %v survives less", all, chosen)
	case count(all, caughtUp) >= 3 && size == 1 && margin(next) < 1,
		count(all, func(r Replica) bool { return caughtUp(r) && !r.StandIn }) >= 5 && size < 5 && margin(next) < 2:
		t.Fatalf("of %+v, %v could grow to survive more", all, chosen)
	case len(next) > size && margin(next) <= margin(current):
		t.Fatalf("of %+v, %v grows for nothing", all, chosen)
	case slices.ContainsFunc(dropped, func(r Replica) bool { return r.fit() && !leaving(r) }) && count(next, Replica.fit) < len(next):
		t.Fatalf("of %+v, %v drops a fit holder and has an unfit one", all, chosen)
	// A retiring holder has to stay while the others could not save without it.
	case margin(current) >= 0 && spare && count(next, func(r Replica) bool { return r.Fitness == Unwanted }) == 0 && slices.ContainsFunc(next, func(r Replica) bool { return r.Fitness >= Lagging }):
		t.Fatalf("of %+v, %v leaves a standby unused", all, chosen)
	}
}

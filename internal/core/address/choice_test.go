package address

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// journal/bugs/address-to-another-house.md
func TestANewRouterDoesNotMoveTheAddress(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2}, {2, 1, 0}} {
		r := newRig()
		routers := []*string{&r.fitness.Router, &r.facts.Members[1].Offer.Router, &r.facts.Members[2].Offer.Router}
		for _, router := range []string{"old", "new"} {
			for _, i := range order {
				*routers[i] = router
				if r.pass(10 * time.Second); r.Appointed().Member != 1 {
					t.Fatalf("the address went to member %d when member %d learnt of the %s router", r.Appointed().Member, i+1, router)
				}
			}
		}
	}
}

func TestAStoppingOwnerYieldsToAHostThatSeemsToBeElsewhere(t *testing.T) {
	r := newRig()
	owner, spare := r.facts.Members[1].Offer, r.facts.Members[2].Offer
	r.fitness.Unable, r.fitness.Router, owner.Router, spare.Router = "no", "home", "home", "repeater"
	r.pass(2 * time.Second)
	owner.Leaving = true
	if r.pass(time.Second); r.Appointed().Member != 3 {
		t.Fatalf("member %d was chosen", r.Appointed().Member)
	}
}

func TestTheAddressGoesToTheLeastIsolatedHostAndStaysThere(t *testing.T) {
	r := newRig()
	second, third := r.facts.Members[1].Offer, r.facts.Members[2].Offer
	for _, step := range []struct {
		isolations [3]Isolation
		want       view.MemberID
	}{{[3]Isolation{}, 1}, {[3]Isolation{CutOff, CutOff, CutOff}, 1}, {[3]Isolation{CutOff, CutOff, Apart}, 3}, {[3]Isolation{}, 3}} {
		r.fitness.Isolation, second.Isolation, third.Isolation = step.isolations[0], step.isolations[1], step.isolations[2]
		if r.pass(2 * time.Second); r.Appointed().Member != step.want {
			t.Fatalf("with %v, member %d was chosen", step.isolations, r.Appointed().Member)
		}
	}
}

package address

import (
	"testing"
	"time"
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

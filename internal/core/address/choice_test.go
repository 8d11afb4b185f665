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

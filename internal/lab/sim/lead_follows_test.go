package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/msg"
)

func TestTheLeadFollowsADeploysWorkToAMemberThatHasYetToVote(t *testing.T) {
	t.Parallel()
	requireSeeds(t, 3, scripted(3, func(*world) {}, func(w *world) {
		old := slices.Clone(w.machines)
		var offers []string
		for _, m := range old {
			offers = append(offers, m.offers...)
		}
		slices.Sort(offers)
		offers = slices.Compact(offers)
		// A fourth member with storage is only a standby, until a fifth comes.
		heir := w.join(offers, func() {})
		w.settle()
		for _, m := range old {
			m.amend(func(c *msg.Condition) { c.Capacity = 1 })
		}
		w.wait(time.Second)
		w.deploy()
		w.settle()
		if slices.Contains(w.holders(), heir) {
			w.fail("%s votes already", heir.name)
		}
		w.join(offers, func() {})
		w.await("the lead to follow the work", settleLimit, func() bool { return w.newest.Plan.Leader == w.newest.MemberByKey(heir.key).ID })
	}))
}

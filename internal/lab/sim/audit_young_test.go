package sim

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// Until their first round, all holders are one witness. A difference must still be found, and cost no sound holder its copy.
func TestAHolderThatGoesWrongInABodysFirstSecondIsFound(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for name, choose := range map[string]func(*world) *machine{"leader": (*world).leader, "follower": (*world).follower} {
		t.Run(name, func(t *testing.T) {
			requireSeeds(t, 3, scripted(3, nil, func(w *world) {
				wrong, voters := choose(w), slices.Clone(w.newest.Holders.Voters)
				w.addStrayKey(wrong)
				w.awaitDispute(wrong)
				w.wait(timing.AuditInterval + history.RecoveryLimit)
				if serves(wrong) {
					w.fail("%s goes on with wrong contents", wrong.name)
				}
				if !slices.Equal(w.newest.Holders.Voters, voters) {
					w.fail("a holder was replaced on the word of one witness")
				}
				w.outsidePromises = true
			}))
		})
	}
}

package sim

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// loseLeaderBesideSlowDisk requires a new leader's plan, after one campaign. Each sync of one holder takes from 1.01 to 1.69 s, which is no stall.
func loseLeaderBesideSlowDisk(t *testing.T, within time.Duration) {
	for seed := range uint64(6) {
		requirePass(t, scripted(3, func(w *world) { w.widenWindows() }, func(w *world) {
			leader, term := w.leader(), w.newest.Plan.Term
			slow := without(w.holders(), leader)[0]
			slow.drive.steady = 1350 * ms
			defer w.bring("very slow disk", slow.unreliable(func() { slow.drive.steady = 0 }), slow)()
			w.wait(5 * time.Second)
			defer w.kill(leader)()
			w.await("another leader", within, func() bool { return w.leader() != leader })
			if w.newest.Plan.Term != term+1 {
				w.fail("it took %d terms", w.newest.Plan.Term-term)
			}
		})(seed), seed)
	}
}

// The vote, the leader's first entry and its plan each take a sync, and may each wait for one that is under way.
func TestAnElectionWaitsForAVoteThatIsSlowToBeSaved(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	loseLeaderBesideSlowDisk(t, 6*1690*ms)
}

func TestALeaderIsReplacedSoonBesideAVerySlowDisk(t *testing.T) {
	if t.Parallel(); known.Bug(t, "for another leader") {
		return
	}
	loseLeaderBesideSlowDisk(t, 6*time.Second)
}

func TestAHolderWithAVerySlowDiskLetsAnotherLead(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for seed := range uint64(16) {
		requirePass(t, scripted(5, func(w *world) { w.widenWindows() }, func(w *world) {
			leader, term := w.leader(), w.newest.Plan.Term
			slow := without(w.holders(), leader)[seed%2]
			slow.drive.steady = 1500 * ms
			defer w.bring("very slow disk", slow.unreliable(func() { slow.drive.steady = 0 }), slow)()
			w.wait(5 * time.Second)
			defer w.kill(leader)()
			w.await("a quick leader", 5*time.Second, func() bool { return w.leader() != leader && w.leader() != slow })
			if w.newest.Plan.Term != term+1 {
				w.fail("it took %d terms", w.newest.Plan.Term-term)
			}
		})(seed), seed)
	}
}

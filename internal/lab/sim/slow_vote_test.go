package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/history"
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

// Each sync of one holder takes from 1.9 to 3.1 s, so it keeps counting as stalled. The seeds give each role to the leader in turn.
func TestAHolderIsReplacedWhileAnotherKeepsStalling(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for seed := range uint64(6) {
		requirePass(t, scripted(3, func(w *world) { w.widenWindows() }, func(w *world) {
			holders := append(without(w.holders(), w.leader()), w.leader())
			slow, dead := holders[seed%3], holders[(seed+1)%3]
			slow.drive.steady = 2500 * ms
			defer w.bring("very slow disk", slow.unreliable(func() { slow.drive.steady = 0 }), slow)()
			w.kill(dead)
			w.replace(dead)
			w.await("the replacement", 10*time.Minute, func() bool { return w.newest.MemberByKey(dead.key) == nil })
		})(seed), seed)
	}
}

func TestALeaderNamesTheStalledDiskThatItWaitsFor(t *testing.T) {
	t.Parallel()
	requirePass(t, scripted(3, func(w *world) { w.widenWindows() }, func(w *world) {
		leader, term := w.leader(), w.newest.Plan.Term
		followers := without(w.holders(), leader)
		defer w.kill(followers[0])()
		w.wait(time.Second)
		mend := w.stallLog(followers[1])
		w.wait(10 * time.Second)
		for _, m := range []*machine{leader, followers[1]} {
			if status := m.process.member.Status(); status.Majority || !strings.Contains(status.Reason, followers[1].name+" has a stalled disk") {
				w.fail("%s has a majority: %v, and says %q", m.name, status.Majority, status.Reason)
			}
		}
		mend()
		w.await("a majority", history.RecoveryLimit, func() bool { return leader.process.member.Status().Majority })
		if w.recover(); w.newest.Plan.Term != term {
			w.fail("it took an election")
		}
	})(1), 1)
}

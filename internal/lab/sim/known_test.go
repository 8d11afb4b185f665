package sim

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// This is the story lax-reboot-while-asleep on the default settings: a power cut leaves no farewell. See journal/bugs/one-old-image.md.
func TestAMajorityServesAfterARebootWhileTheThirdSleeps(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the running majority serves nothing") {
		return
	}
	// The simulator's promises excuse this wait, so the members themselves are asked.
	play := scripted(3, nil, func(w *world) {
		w.rebootWhileAsleep(func(awake []*machine) {
			w.wait(history.RecoveryLimit)
			if status := awake[0].process.member.Status(); !status.Majority {
				w.fail("the running majority serves nothing: %s", status.Reason)
			}
			w.requireRecovery()
		})
	})
	for seed := range uint64(20) {
		if result := play(seed); result.Failure != "" {
			t.Fatalf("seed %d: %s", seed, result.Failure)
		}
	}
}

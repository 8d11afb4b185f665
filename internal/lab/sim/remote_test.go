package sim

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func withRemote(t *testing.T, play func(w *world, remote *machine)) {
	t.Parallel()
	for seed := range uint64(2) {
		result := scripted(3, func(w *world) { w.lax = false; w.expectRemote() }, func(w *world) {
			remote, _ := w.addRemote()
			w.wait(3 * time.Second)
			play(w, remote)
		})(seed)
		if result.Failure != "" {
			t.Errorf("seed %d: %s", seed, result.Failure)
		}
	}
}

func TestARemoteHoldersLossAndReturnCostNoPlan(t *testing.T) {
	testkit.Long(t)
	withRemote(t, func(w *world, remote *machine) {
		epoch := w.newest.Plan.Epoch
		for _, lose := range []func(*machine) heal{w.kill, func(m *machine) heal { return w.pause(m, false) }} {
			mend := lose(remote)
			w.wait(4 * time.Second)
			mend()
			w.settle()
			if w.wait(2 * time.Second); w.newest.Plan.Epoch != epoch {
				w.fail("a plan was made because %s", w.newest.Plan.Cause)
			}
		}
	})
}

func TestTheLaxRollCallLearnsThatARemoteHolderIsAway(t *testing.T) {
	withRemote(t, func(w *world, remote *machine) {
		awaitAway := func(count int) {
			w.await("a plan that says who is away", 5*time.Second, func() bool { return len(w.newest.Plan.Away) == count })
		}
		on := w.kill(remote)
		w.wait(time.Second)
		w.command(record.Command{Settings: &view.Settings{LaxRollCall: true}}, func(record.Result) {})
		awaitAway(1)
		on()
		awaitAway(0)
		defer w.kill(remote)()
		awaitAway(1)
	})
}

func TestAPlanTellsOfARemoteHolderThatIsInTouchAndCannotSave(t *testing.T) {
	testkit.Long(t)
	withRemote(t, func(w *world, remote *machine) {
		defer w.stallDisk(remote)()
		w.await("a plan that has it away", 15*time.Second, func() bool { return len(w.newest.Plan.Away) == 1 })
	})
}

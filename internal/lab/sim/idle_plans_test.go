package sim

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// withIdleMember plays on hosts with many busy Bodies, with a member that runs nothing.
func withIdleMember(t *testing.T, play func(w *world, idle *machine)) {
	t.Parallel()
	for seed, played := uint64(0), false; !played; seed++ {
		result := scripted(3, func(w *world) { w.widenWindows(); w.shared, w.lax = true, false }, func(w *world) {
			w.wait(3 * time.Second)
			idle := filter(without(w.holders(), w.leader()), func(m *machine) bool { return !w.newest.Plan.Employs(m.process.member.Self()) })
			if played = len(idle) > 0 && len(w.newest.Plan.Refusals) == 0; played {
				play(w, idle[0])
			}
		})(seed)
		if result.Failure != "" || seed > 100 {
			t.Fatalf("seed %d: %s", seed, result.Failure)
		}
	}
}

func TestAnIdleMembersRestartOnASharedHostCostsOneLatePlan(t *testing.T) {
	withIdleMember(t, func(w *world, idle *machine) {
		epoch, on := w.newest.Plan.Epoch, w.kill(idle)
		w.wait(3 * time.Second)
		on()
		if w.wait(3 * time.Second); w.newest.Plan.Epoch != epoch {
			w.fail("a plan was made at once, because %s", w.newest.Plan.Cause)
		}
		if w.settle(); w.newest.Plan.Epoch != epoch+1 {
			w.fail("the restart took %d plans", w.newest.Plan.Epoch-epoch)
		}
	})
}

func TestTheLaxRollCallPutsNoPlanOff(t *testing.T) {
	withIdleMember(t, func(w *world, idle *machine) {
		defer w.kill(idle)()
		w.wait(time.Second)
		w.command(record.Command{Settings: &view.Settings{LaxRollCall: true}}, func(record.Result) {})
		w.await("a plan that has it away", 3*time.Second, func() bool { return len(w.newest.Plan.Away) == 1 })
	})
}

// The checker compares what is delivered with the program's own results, and times the recovery, whether or not plans are put off.
func TestASecondLossDoesNotWaitForAPlanThatWasPutOff(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	unlessShort(t)
	putOff := 0
	for run := range uint64(24) {
		seed, shared := run/2, run%2 == 1
		requirePass(t, scripted(5, func(w *world) { w.widenWindows(); w.shared, w.lax = shared, false }, func(w *world) {
			w.wait(3 * time.Second)
			works := func(m *machine) bool { return w.newest.Plan.Employs(m.process.member.Self()) }
			idle := filter(without(w.holders(), w.leader()), func(m *machine) bool { return !works(m) })
			if len(idle) == 0 {
				return
			}
			epoch, second := w.newest.Plan.Epoch, pick(&w.timeline, filter(w.machines, works)...)
			defer w.kill(idle[0])()
			if w.wait(2 * time.Second); w.newest.Plan.Epoch == epoch {
				putOff++
			}
			defer w.kill(second)()
			w.await("a plan without both", 5*time.Second, func() bool { return len(w.newest.Plan.Away) == 2 })
			w.recover()
		})(seed), seed)
	}
	if putOff == 0 {
		t.Error("no plan was put off")
	}
}

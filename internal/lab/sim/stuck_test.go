package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/lag"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func requireSeeds(t *testing.T, seeds uint64, play func(seed uint64) Result) {
	t.Helper()
	if testkit.Short() {
		seeds = 1
	}
	for seed := range seeds {
		if result := play(seed); result.Failure != "" {
			t.Errorf("seed %d: %s", seed, result.Failure)
		}
	}
}

// The wrong holder's log still counts, so the leader's can move on while the third is slow to catch up.
func TestTheLogIsKeptForTheHolderThatMustSayWhoIsRight(t *testing.T) {
	t.Parallel()
	shortLog := func(w *world) { w.tuning.CheckpointBytes, w.tuning.KeptLogBytes = 1<<10, 1<<10 }
	requireSeeds(t, 10, scripted(3, shortLog, func(w *world) {
		wrong := w.follower()
		third := without(w.holders(), wrong, w.leader())[0]
		on, wake := w.skew(wrong), w.kill(third)
		on()
		w.wait(time.Second)
		wake()
		w.await("the third holder to be met", time.Second, func() bool { return len(third.process.ends) > 0 })
		resume := w.stallLog(third)
		w.wait(1500 * ms)
		resume()
		w.settle()
	}))
}

// The member greets after the leader has appended the rise, and before that is saved.
func TestAMemberThatGoesBackAsTheVersionRisesIsToldWhatToInstall(t *testing.T) {
	t.Parallel()
	requireSeeds(t, 10, scripted(4, func(w *world) { w.foundedOld = true }, func(w *world) {
		late := without(w.members(), w.holders()...)[0]
		w.roll(nextRelease, []*machine{late, w.holders()[0], w.holders()[1]})
		w.await("its release to be recorded", settleLimit, func() bool { return w.newest.MemberByKey(late.key).Newest == nextRelease })
		last := w.holders()[2]
		restart, back := w.kill(last), w.kill(late)
		last.install(nextRelease)
		late.install(thisRelease)
		w.recover()
		w.wait(10 * time.Second) // until nobody has news to greet with
		w.command(record.Command{Update: &record.Update{Name: last.name, Forgone: nextRelease}}, func(record.Result) {})
		for w.newest.MemberByKey(last.key).Forgone == 0 {
			w.wait(10 * time.Microsecond)
		}
		resume := w.stallLog(w.leader())
		late.shaky++
		back()
		w.wait(200 * ms)
		resume()
		w.await("the member to say what it needs", time.Second, func() bool {
			return late.running() && late.process.member.Status().Needs == nextRelease
		})
		restart()
		back = w.kill(late)
		late.install(nextRelease)
		late.shaky--
		back()
		w.settle()
	}))
}

// A member that hears only a trickle must not pass for prompt because it is not measured. The load rises in small
// steps, so that at one of them only the leader hears more. See journal/bugs/needless-hand-over.md.
func TestHostsThatAreAllSlowKeepTheirLeaderUnderAnyLoad(t *testing.T) {
	testkit.Long(t)
	unlessShort(t)
	t.Parallel()
	play := scripted(3, (*world).widenWindows, func(w *world) {
		for rate := 20; rate < 150; rate += rate / 4 {
			end := w.surge(rate)
			w.requireNoPlanWhileSlow(3*timing.SlowSpell, lag.HeldUp, w.machines...)
			all(end, w.unload)()
		}
	})
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if result := play(seed); result.Failure != "" {
				t.Error(result.Failure)
			}
		})
	}
}

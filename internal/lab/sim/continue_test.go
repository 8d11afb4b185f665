package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// withPhone deploys a branch, and plays with a member that holds and runs nothing.
func withPhone(t *testing.T, branch string, play func(w *world, phone *machine)) {
	t.Parallel()
	for seed, played := uint64(0), 0; played < 2; seed++ {
		result := scripted(5, (*world).widenWindows, func(w *world) {
			edited, err := w.extend(w.opening(), branch)
			w.must(err)
			before := w.newest.Program
			w.command(record.Command{Deploy: &record.Deploy{Program: edited}}, func(record.Result) {})
			w.await("its plan", settleLimit, func() bool { return w.newest.Program != before && w.newest.Plan.Program == w.newest.Program })
			idle := filter(without(w.members(), w.leader()), func(m *machine) bool { return !w.newest.Plan.Employs(m.process.member.Self()) })
			if len(idle) > 0 && len(w.newest.Plan.Refusals) == 0 {
				played++
				play(w, idle[0])
			}
		})(seed)
		if result.Failure != "" || seed > 100 {
			t.Fatalf("seed %d: %s", seed, result.Failure)
		}
	}
}

func TestAMemberThatRunsNothingDoesNotStarveASlowCall(t *testing.T) {
	const branch = "variable \"once\" { start = 8 }\ndawdler \"slow\" { from = once }\n"
	withPhone(t, branch, func(w *world, phone *machine) {
		first := w.newest.Plan.Epoch
		for range 2 {
			on := w.kill(phone)
			w.wait(3 * time.Second)
			on()
			w.wait(3 * time.Second)
		}
		plans := w.newest.Plan.Epoch - first
		if slow := w.ask(body.Question{Traffic: true}).Traffic["slow"]; slow.Out != 1 || plans < 3 {
			w.fail("a call of 8 s has come to %+v after 12 s and %d plans", slow, plans)
		}
	})
}

// A runner writes for the version at which it started.
func TestNoPlanContinuesRunnersFromBeforeARise(t *testing.T) {
	t.Parallel()
	requireSeeds(t, 3, scripted(4, func(w *world) { w.foundedOld = true }, func(w *world) {
		away := without(w.members(), w.holders()...)[0]
		restart := w.kill(away)
		w.roll(nextRelease, without(w.members(), away))
		away.install(nextRelease)
		w.wait(15 * time.Second)
		w.command(record.Command{Update: &record.Update{Name: away.name, Forgone: nextRelease}}, func(record.Result) {})
		w.await("the version rises", time.Minute, func() bool { return w.newest.Version == nextRelease })
		before, offers := w.newest.Plan.Epoch, append([]string{"spare"}, w.newest.MemberByKey(away.key).Offers...)
		w.command(record.Command{Update: &record.Update{Name: away.name, Offers: &offers}}, func(record.Result) {})
		w.await("a plan", settleLimit, func() bool { return w.newest.Plan.Epoch > before })
		if w.newest.Plan.RunnersEpoch() <= before {
			w.fail("the runners of epoch %d work on", w.newest.Plan.RunnersEpoch())
		}
		restart()
	}))
}

// The calls take 8 s, too long, and 8 s, on a member that holds nothing.
func TestSlowCallsEndThoughEveryPlanRestartsTheRunners(t *testing.T) {
	const branch = `variable "once" { start = 0 }
script "seconds" {
  from  = once
  start = 0
  next  = 0
  send  = [8, 14, 8]
}
dawdler "slow" {
  from  = seconds
  needs = ["desk"]
}
map "rover" {
  from  = once
  to    = value
  needs = ["spare"]
}
`
	for name, disturb := range map[string]func(w *world, phone *machine, turn int){
		"elections": func(w *world, _ *machine, _ int) { w.after(time.Second, w.kill(w.leader())) },
		"moves":     func(w *world, phone *machine, turn int) { w.offer(phone, []string{"desk", "spare"}[:2-turn%2]...) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireSeeds(t, 4, scripted(4, (*world).widenWindows, func(w *world) {
				phone, restarts := without(w.members(), w.holders()...)[0], map[uint64]bool{}
				w.offer(phone, "desk")
				edited, err := w.extend(w.opening(), branch)
				w.must(err)
				w.command(record.Command{Deploy: &record.Deploy{Program: edited}}, func(record.Result) {})
				for turn := range 12 {
					w.wait(3 * time.Second)
					restarts[w.newest.Plan.RunnersEpoch()] = true
					disturb(w, phone, turn)
				}
				if slow := w.ask(body.Question{Traffic: true}).Traffic["slow"]; slow.Out != 2 || slow.Failed != 1 || len(restarts) < 12 {
					w.fail("three slow calls have come to %+v after 36 s and %d restarts", slow, len(restarts))
				}
				w.offer(phone, "desk", "spare")
				w.wait(3 * time.Second)
			}))
		})
	}
}

// offer has a member offer these, besides what its machine has.
func (w *world) offer(m *machine, more ...string) {
	offers := slices.Concat(m.offers, more)
	w.checker.Offers(m.name, offers...)
	w.command(record.Command{Update: &record.Update{Name: m.name, Offers: &offers}}, func(record.Result) {})
}

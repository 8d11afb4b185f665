package sim

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/lag"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// slowStories are about hosts that are there, but do not keep up.
var slowStories = []story{
	{"lead-leaves-slow-host", 0, 3, func(w *world) { w.leaveSlowHost(w.leader) }},
	{"work-leaves-slow-host", 0, 3, func(w *world) { w.leaveSlowHost(w.busiestFollower) }},
	{"lead-leaves-starved-host", 0, 3, func(w *world) { w.leaveStarvedHost(w.leader) }},
	{"work-leaves-starved-host", 0, 3, func(w *world) { w.leaveStarvedHost(w.busiestFollower) }},
	{"all-hosts-slow", 0, 3, func(w *world) { w.stayPut(4*timing.SlowSpell, lag.HeldUp, w.machines...) }},
	{"all-hosts-starved", 0, 3, func(w *world) { w.stayPut(4*timing.SlowSpell, lag.MostHunger, w.machines...) }},
	{"brief-slow-host", 0, 3, func(w *world) { w.stayPut(timing.SlowSpell/2, lag.HeldUp, w.leader()) }},
	{"brief-starved-host", 0, 3, func(w *world) { w.stayPut(2*time.Second, lag.MostHunger, w.leader()) }}, // one survey of a host
	{"flapping-disk", 0, 3, (*world).flappingDisk},
}

// stutter holds a computer's loop up for most of the time, in spells too short to be taken for a loss.
// If it is Fed, those stand for its own work.
func (w *world) stutter(m *machine, hunger lag.Hunger) heal {
	over := false
	var hold func()
	hold = func() {
		spell := w.between(40*ms, 120*ms)
		if hunger == lag.Fed {
			spell /= 2
		}
		if l := m.hostLoop(); over {
			return
		} else if l.working {
			spell = 0
		} else {
			l.working = true
			w.after(spell, l.begin)
		}
		w.after(spell+w.between(ms, 20*ms), hold)
	}
	hold()
	crowded := w.random.IntN(2) == 0
	m.amend(func(c *msg.Condition) { c.Hunger, c.Shared, c.Crowded = hunger, hunger != lag.HeldUp, crowded })
	return func() {
		over = true
		m.amend(func(c *msg.Condition) { c.Hunger, c.Shared, c.Crowded = lag.Fed, false, false })
	}
}

// keepBusy has values flow steadily, and returns the end of that.
func (w *world) keepBusy() heal {
	end := w.surge(300)
	w.wait(3 * time.Second)
	return all(end, w.unload)
}

// workOn lists the components that the newest plan places on a machine.
func (w *world) workOn(m *machine) (components []int) {
	for c := range w.newest.Plan.Placement {
		if on, _ := w.newest.Plan.HostOf(c); on == m.process.member.Self() {
			components = append(components, c)
		}
	}
	return components
}

// busiestFollower is a holder, since a member whose components get only a trickle does not measure its lag.
func (w *world) busiestFollower() *machine {
	return slices.MaxFunc(without(w.holders(), w.leader()), func(a, b *machine) int { return len(w.workOn(a)) - len(w.workOn(b)) })
}

func (w *world) leaveSlowHost(choose func() *machine) {
	defer w.keepBusy()()
	w.requireLeaving(choose(), lag.HeldUp, 3*timing.SlowSpell)
}

// leaveStarvedHost keeps all the others busy, as in a fleet.
func (w *world) leaveStarvedHost(choose func() *machine) {
	defer w.keepBusy()()
	starved := choose()
	for _, m := range without(w.members(), starved) {
		defer w.stutter(m, lag.Fed)()
	}
	w.wait(3 * time.Second)
	w.requireLeaving(starved, lag.MostHunger, timing.SlowSpell)
}

// requireLeaving requires that a slow host loses the lead and all work that can run elsewhere, in one plan and for good.
func (w *world) requireLeaving(slow *machine, hunger lag.Hunger, within time.Duration) {
	epoch, mend := w.newest.Plan.Epoch, w.stutter(slow, hunger)
	w.wait(within)
	movable := slices.ContainsFunc(w.workOn(slow), func(c int) bool {
		needs := slow.process.member.Program().Components[c].Needs
		return slices.ContainsFunc(without(w.members(), slow), func(m *machine) bool {
			return !slices.ContainsFunc(needs, func(need string) bool { return !slices.Contains(m.offers, need) })
		})
	})
	if w.leader() == slow || movable {
		w.fail("%s is slow, and still leads or has work that could move", slow.name)
	}
	mend()
	if w.wait(3 * timing.SlowSpell); w.newest.Plan.Epoch > epoch+1 {
		w.fail("one slow host cost %d plans, the last because %s", w.newest.Plan.Epoch-epoch, w.newest.Plan.Cause)
	}
}

// stayPut requires that slowness costs no plan where a move would gain nothing.
func (w *world) stayPut(length time.Duration, hunger lag.Hunger, slow ...*machine) {
	defer w.keepBusy()()
	w.requireNoPlanWhileSlow(length, hunger, slow...)
}

func (w *world) requireNoPlanWhileSlow(length time.Duration, hunger lag.Hunger, slow ...*machine) {
	epoch := w.newest.Plan.Epoch
	var mends []heal
	for _, m := range slow {
		mends = append(mends, w.stutter(m, hunger))
	}
	w.wait(length)
	all(mends...)()
	if w.wait(2 * timing.SlowSpell); w.newest.Plan.Epoch != epoch {
		w.fail("a needless plan: %s", w.newest.Plan.Cause)
	}
}

// flappingDisk stalls one holder's disk again and again. Its lead and its state may leave at the first, and the
// rest of its work once it proves a habit. Each further stall must be free.
func (w *world) flappingDisk() {
	defer w.keepBusy()()
	flapping, epoch := pick(&w.timeline, w.holders()...), w.newest.Plan.Epoch
	for range 6 {
		mend := w.stallDisk(flapping)
		w.wait(timing.StallTime * 3 / 2)
		mend()
		w.wait(5 * time.Second)
	}
	if plans := w.newest.Plan.Epoch - epoch; plans > 2 {
		w.fail("a flapping disk cost %d plans, the last because %s", plans, w.newest.Plan.Cause)
	}
}

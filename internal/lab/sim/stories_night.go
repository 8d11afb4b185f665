package sim

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

var nightStories = []story{
	{"reboot-while-asleep", 0, 3, (*world).cleanRebootsWhileAsleep},
	{"image-of-a-farewell", 3, 3, (*world).imageOfAFarewell},
	{"restart-after-farewell", 3, 3, (*world).restartAfterFarewell},
	{"vouch-past-keeper", 3, 3, (*world).vouchPastKeeper},
	{"vouch-without-keeper", 3, 3, (*world).vouchWithoutKeeper},
	{"laptops-and-boards", 5, 3, (*world).laptopsAndBoards},
	{"nights", 0, 0, (*world).nights},
	{"nights-of-three", 3, 3, (*world).nights},
}

// sleep suspends a machine after it has said so, as a laptop does when its lid is closed.
func (w *world) sleep(m *machine) heal {
	p := m.process
	if !m.running() || p.condition.Leaving {
		return w.pause(m, false)
	}
	announce := func(sleeping bool) {
		p.do(func() {
			p.condition.Leaving, p.condition.Sleeping = sleeping, sleeping
			p.member.SetCondition(p.condition)
		})
	}
	announce(true)
	w.review()
	w.wait(w.between(0, time.Second))
	w.watchFor(2*time.Second, func() bool { return p.dead || p.member.Status().Idle })
	wake := w.pause(m, false)
	return func() {
		wake()
		announce(false)
		w.after(10*ms, w.review)
	}
}

// proveWakeful requires that members which were long away are sleepers. It then writes the record that a leader
// would after three days, which are too many to simulate.
func (w *world) proveWakeful(machines ...*machine) {
	for _, m := range machines {
		if !w.newest.MemberByKey(m.key).Sleeper {
			w.fail("%s was long away, and is no sleeper", m.name)
		}
		w.command(record.Command{Update: &record.Update{Name: m.name, Sleeper: new(false)}}, func(record.Result) {})
	}
}

// awaitShutDown returns once a machine has shut down, or only its host has after saying so.
func (w *world) awaitShutDown(m *machine, reboots bool) (on heal) {
	on = w.leaveAndStop(m, true, reboots)
	w.watchFor(settleLimit, func() bool { return m.process == nil })
	return on
}

// cleanRebootsWhileAsleep requires, on default settings, that neither of two holders waits for the third after a clean reboot.
func (w *world) cleanRebootsWhileAsleep() {
	w.beStrict()
	holders := shuffled(&w.timeline, w.holders())
	wake := pick(&w.timeline, func(m *machine) heal { return w.pause(m, false) }, w.sleep, w.blackOut, w.stallDisk, w.fillDisk)(holders[0])
	w.wait(history.RecoveryLimit)
	for range 3 {
		w.flurry()
		m := pick(&w.timeline, holders[1:]...)
		on := w.awaitShutDown(m, true)
		w.linger()
		on()
		w.await("the keeper's answer", time.Second, func() bool { return !m.process.member.Status().Rebooted })
		w.review()
		w.requireRecovery()
	}
	wake()
}

// partAtNight shuts one of three holders down while the third is off, images its disk, and lets the third start again.
func (w *world) partAtNight(reboots bool) (m, keeper, third *machine, on heal) {
	w.beStrict()
	holders := shuffled(&w.timeline, w.holders())
	m, keeper, third = holders[0], holders[1], holders[2]
	wake := w.kill(third)
	w.wait(history.RecoveryLimit)
	off := w.awaitShutDown(m, reboots)
	w.takeBackups()
	return m, keeper, third, all(off, wake)
}

// imageBesideKeeper gives the original time to save values with the third holder. It then puts the image in its place, restarts
// that so many times, and leaves it with the keeper alone.
func (w *world) imageBesideKeeper(m, third *machine, restarts int, keeperBack heal) {
	w.wait(history.RecoveryLimit)
	rejoin := w.split(third)
	w.reimage(m)()
	for range restarts {
		w.wait(100 * ms)
		w.kill(m)()
	}
	keeperBack()
	w.outlast(rejoin)
}

// imageOfAFarewell lets the keeper clear the original first. Forty restarts make the image's chain forget the boots that would give it away.
func (w *world) imageOfAFarewell() {
	m, keeper, third, on := w.partAtNight(true)
	on()
	w.watchFor(history.RecoveryLimit, func() bool { return !m.process.member.Status().Rebooted })
	w.imageBesideKeeper(m, third, pick(&w.timeline, 0, 40), w.split(keeper))
}

// restartAfterFarewell starts the original, whose machine did not reboot after all, out of the keeper's reach.
func (w *world) restartAfterFarewell() {
	m, keeper, third, on := w.partAtNight(false)
	back := w.split(keeper)
	on()
	w.imageBesideKeeper(m, third, 0, back)
}

// vouchPastKeeper has the owner vouch, truthfully, while the keeper runs out of reach.
func (w *world) vouchPastKeeper() {
	m, keeper, third, on := w.partAtNight(true)
	back := w.split(keeper)
	on()
	w.wait(3 * time.Second)
	var refusal error
	p := pick(&w.timeline, m, third).process
	p.do(func() { p.member.Vouch(nil, func(err error) { refusal = err }) })
	w.imageBesideKeeper(m, third, 0, back)
	if refusal == nil {
		w.fail("the owner vouched past a running keeper")
	}
}

// vouchWithoutKeeper has the owner confirm that the keeper is off. It comes back, and meets an image.
func (w *world) vouchWithoutKeeper() {
	m, keeper, third, on := w.partAtNight(true)
	back := w.powerCut(keeper)
	on()
	w.wait(3 * time.Second)
	p := pick(&w.timeline, m, third).process
	p.do(func() { p.member.Vouch([]string{keeper.name}, w.must) })
	w.wait(200 * ms)
	w.review()
	w.requireRecovery()
	w.imageBesideKeeper(m, third, pick(&w.timeline, 0, 40), back)
}

// laptopsAndBoards has two of the three members with storage turn out to be sleepers, each in its own way.
// The boards must take their seats and their work, and keep those when the laptops wake.
func (w *world) laptopsAndBoards() {
	laptops := shuffled(&w.timeline, w.holders())[:2]
	for _, m := range laptops {
		switch w.random.IntN(3) {
		case 0:
			m.battery = true
			w.kill(m)()
		case 1:
			w.endure(time.Second, w.sleep(m))
		default:
			wake := w.pause(m, false)
			w.rest(timing.SleeperAfter + history.RecoveryLimit)
			wake()
		}
		w.await("the flag", settleLimit, func() bool { return w.newest.MemberByKey(m.key).Sleeper })
		w.settle()
	}
	w.requireWorkOffSleepers()
	wake := all(w.pause(laptops[0], false), w.powerCut(laptops[1]))
	w.requireRecovery()
	w.outlast(wake)
}

// requireWorkOffSleepers fails if a sleeper leads, or runs a component that a member which stays on could run.
func (w *world) requireWorkOffSleepers() {
	v := w.newest
	if v.Sleeps(v.Member(v.Plan.Leader)) {
		w.fail("a sleeper leads")
	}
	for c, component := range w.leader().process.member.Program().Components {
		able := func(m view.Member) bool {
			return !m.Sleeper && !slices.ContainsFunc(component.Needs, func(need string) bool { return !slices.Contains(m.Offers, need) })
		}
		if host, _ := v.Plan.HostOf(c); v.Sleeps(v.Member(host.Member)) && slices.ContainsFunc(v.Members, able) {
			w.fail("%s runs on a sleeper", component.Name)
		}
	}
}

// nights is chaos among laptops, with clean shutdowns, and images that are taken of those.
func (w *world) nights() {
	for _, m := range w.members() {
		if m.battery = w.oneIn(3); m.battery {
			w.kill(m)()
		}
	}
	w.recover()
	w.settle()
	shutDown := func(w *world, m *machine) heal { return w.leaveAndStop(m, true, !w.oneIn(4)) }
	imaged := func(w *world, m *machine) heal {
		on := shutDown(w, m)
		w.watchFor(time.Second, func() bool { return m.process == nil })
		m.backup = backup{m.drive.image(), m.view}
		return on
	}
	w.moreFaults = append(w.moreFaults, shutDown, shutDown, imaged, imaged, (*world).sleep, (*world).sleep)
	if !w.lax {
		w.moreFaults = append(w.moreFaults, (*world).reimage, func(w *world, m *machine) heal { return w.clone(m, perfectImage) })
	}
	w.chaos()
}

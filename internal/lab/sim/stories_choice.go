package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

const noStorers = -1

// choiceStories are about who is chosen to hold, to lead and to work.
var choiceStories = []story{
	{"no-storage", 0, noStorers, (*world).loseAnyOne},
	{"one-storage", 0, 1, (*world).loseAnyOne},
	{"two-storage", 0, 2, (*world).loseAnyOne},
	{"hand-back", 5, 3, (*world).handBack},
	{"full-disk-shows", 3, 3, (*world).fullDiskShows},
	{"work-returns", 4, 3, (*world).workReturns},
	{"brief-slow-disk", 0, 3, (*world).briefSlowDisk},
	{"slow-votes", 0, 3, (*world).slowVotes},
	{"lead-leaves-slow-disk", 0, 3, (*world).leadLeavesSlowDisk},
	{"all-disks-slow", 0, 3, (*world).allDisksSlow},
	{bulkStory + "-state-stall", 5, 5, (*world).stateStall},
}

// amend changes what a machine's host says of itself, until it restarts.
func (m *machine) amend(change func(*msg.Condition)) {
	p := m.process
	p.do(func() {
		change(&p.condition)
		p.member.SetCondition(p.condition)
	})
}

func (w *world) decline(machines ...*machine) {
	for _, m := range machines {
		m.declines, w.scarce = true, true
		m.amend(func(c *msg.Condition) { c.Declines = true })
	}
	w.settle()
}

// loseAnyOne destroys the founder with its disk, and then wipes another holder.
func (w *world) loseAnyOne() {
	founder := w.machines[0]
	w.flurry()
	w.powerCut(founder)
	w.wait(history.RecoveryLimit + time.Second)
	w.recover()
	w.replace(founder)
	w.settle()
	w.takeBackups()
	w.outlast(w.emptyDisk(pick(&w.timeline, w.holders()...)))
}

// handBack has a member without storage stand in for one that is long away, and not for one that naps.
// The replica goes back only once its owner has settled.
func (w *world) handBack() {
	w.wait(timing.SteadyTime) // An absence that begins sooner is dated from before the holder arrived.
	away := w.follower()
	holds := func() bool { return slices.Contains(w.holders(), away) }
	on := w.powerCut(away)
	if w.rest(timing.ShrinkAfter - 10*time.Second); len(w.newest.Holders.Learners) > 0 || !holds() {
		w.fail("%s was replaced during a nap", away.name)
	}
	w.await("a stand-in", settleLimit, func() bool { return !holds() && len(w.newest.Needed().Outgoing) == 0 })
	w.wait(history.RecoveryLimit)
	on()
	w.proveWakeful(away)
	if w.wait(timing.UnsteadyFor / 2); holds() {
		w.fail("%s had its replica back before it had settled", away.name)
	}
	w.await("the replica to go back", settleLimit, holds)
}

// fullDiskShows has every member tell of a disk that stalls or fills, and blame it when that costs the majority.
func (w *world) fullDiskShows() {
	full := w.follower()
	id := full.process.member.Self().Member
	shown := func(disk msg.Disk) func() bool {
		return func() bool {
			return !slices.ContainsFunc(filter(w.machines, (*machine).running), func(m *machine) bool { return m.process.member.Status().Disks[id] != disk })
		}
	}
	resume := w.stallDisk(full)
	w.await("the news of a stalled disk", history.RecoveryLimit, shown(msg.DiskStalled))
	resume()
	w.await("the news that it works again", time.Second, shown(""))
	full.amend(func(c *msg.Condition) { c.Full = true })
	w.await("the news of a disk that is nearly full", time.Second, shown(msg.DiskNearlyFull))
	free := w.fillDisk(full)
	w.await("the news of a full disk", settleLimit, shown(msg.DiskFull))
	others := without(w.machines, full)
	on := w.kill(others[0])
	w.wait(history.RecoveryLimit)
	if s := others[1].process.member.Status(); !strings.Contains(s.Reason, full.name+" has a disk that is full") {
		w.fail("the reason is %q", s.Reason)
	}
	free()
	w.outlast(on)
}

// workReturns has the leader take no more work, and restarts the other holders until they flap, so that
// work moves to the member that only dials out. It must come back by itself, and then stay.
func (w *world) workReturns() {
	phone, leader := w.machines[3], w.leader()
	servers := without(w.machines, phone, leader)
	w.dialOut(phone)
	leader.amend(func(c *msg.Condition) { c.Capacity = 1 })
	w.draining = true // the leader may be the only one that could run some components
	w.review()
	stray := func() bool {
		for c, component := range phone.process.member.Program().Components {
			on, _ := w.newest.Plan.HostOf(c)
			able := func(m *machine) bool {
				return !slices.ContainsFunc(component.Needs, func(need string) bool { return !slices.Contains(m.offers, need) })
			}
			if on == phone.process.member.Self() && slices.ContainsFunc(servers, able) {
				return true
			}
		}
		return false
	}
	for range 3 {
		for _, m := range servers {
			w.kill(m)()
			w.wait(2 * time.Second)
		}
	}
	w.wait(timing.UnsteadyFor + time.Second)
	if stray() {
		w.fail("work stays on %s", phone.name)
	}
	w.calm()
	leader.amend(func(c *msg.Condition) { c.Capacity = 0 })
	w.rest(time.Second)
}

// leadLeavesSlowDisk requires that the lead moves once, and does not come back.
func (w *world) leadLeavesSlowDisk() {
	slow := w.leader()
	typical := slow.drive.typical
	slow.drive.typical = pick(&w.timeline, 150*ms, 400*ms, 800*ms)
	for _, m := range without(w.machines, slow) {
		m.drive.typical = min(m.drive.typical, 2*ms)
	}
	w.await("the lead to move", 15*time.Second, func() bool { return w.leader() != slow })
	w.deploy()
	for range 40 {
		if w.wait(time.Second); w.leader() == slow {
			w.fail("the lead went back to %s", slow.name)
		}
	}
	slow.drive.typical = typical
}

// briefSlowDisk requires that the lead outlasts a burst on its disk, such as other Bodies' copies make.
func (w *world) briefSlowDisk() {
	slow, term := w.leader(), w.newest.Plan.Term
	for _, m := range w.machines {
		m.drive.typical = min(m.drive.typical, 2*ms)
	}
	slow.drive.steady = 80 * ms
	w.wait(6 * time.Second)
	slow.drive.steady = 0
	if w.wait(5 * time.Second); w.newest.Plan.Term != term {
		w.fail("the lead moved for a burst of 6 s")
	}
}

// slowVotes requires that campaigns outlast the saving of a vote, where that takes long on every disk.
func (w *world) slowVotes() {
	for _, m := range w.machines {
		m.drive.steady = 200 * ms
		defer func() { m.drive.steady = 0 }()
	}
	w.wait(3 * time.Second)
	lost, term := w.leader(), w.newest.Plan.Term
	defer w.kill(lost)()
	w.await("a new leader's plan", 10*time.Second, func() bool { return w.newest.Plan.Term != term })
	if terms := w.newest.Plan.Term - term; terms > 2 {
		w.fail("the election took %d terms", terms)
	}
}

// allDisksSlow requires that the lead stays where no other would do better.
func (w *world) allDisksSlow() {
	term := w.newest.Plan.Term
	var heals []heal
	for _, m := range w.machines {
		heals = append(heals, w.slowDisk(m))
	}
	if w.wait(30 * time.Second); w.newest.Plan.Term != term {
		w.fail("the lead moved among disks that are alike")
	}
	all(heals...)()
}

// stateStall blocks the leader's state store but not its log, under enough load that applying must stop.
func (w *world) stateStall() {
	stalled := w.leader()
	id, d := stalled.process.member.Self().Member, stalled.drive
	d.stateStalled, w.batchBytes = true, 4*bulkBytes
	w.await("the state store to clog", 5*settleLimit, func() bool {
		w.flood()
		w.wait(500 * ms)
		return stalled.process.member.Status().Disks[id] == msg.DiskClogged
	})
	before := w.checker.Summary()
	w.await("another leader to save and deliver values", history.RecoveryLimit-timing.StallTime, func() bool {
		now := w.checker.Summary()
		return w.leader() != stalled && now.Saved > before.Saved && now.Delivered > before.Delivered && w.runsAll(0)
	})
	w.draining = true
	w.review()
	d.stateStalled = false
	d.wake()
	w.await("the backlog to drain", 5*settleLimit, func() bool { return w.checker.Outstanding() == 0 })
	w.rest(0)
}

package sim

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// fitnessStories require that the holders are those who could best stand in for each other.
var fitnessStories = []story{
	{"slow-standby", 4, 4, (*world).slowStandby},
	{"shrink-beside-laggards", 5, 5, (*world).shrinkBesideLaggards},
	{"elections-before-stand-in", 4, 3, (*world).electionsBeforeStandIn},
	{"dead-standby", 6, 6, (*world).deadStandby},
	{"join-beside-a-loss", 3, 1, (*world).joinBesideALoss},
	{"return-behind", 3, 3, (*world).returnBehind},
	{"return-to-an-election", 3, 3, (*world).returnToAnElection},
	{"fleeting-holder", 4, 4, (*world).fleetingHolder},
	{"stuttering-leader", 0, 3, (*world).stutteringLeader},
	{"heir-declines", 3, 3, (*world).heirDeclines},
}

func (w *world) holds(m *machine) bool { return slices.Contains(w.holders(), m) }

func (w *world) awaitStandby() *machine {
	w.settle()
	return without(w.members(), w.holders()...)[0]
}

// slowStandby steadily trails the log by a sync or two.
func (w *world) slowStandby() {
	standby, lost := w.awaitStandby(), w.follower()
	standby.drive.steady = 150 * ms
	w.kill(standby)()
	on := w.kill(lost)
	for end := w.now + timing.SwapAfter + 3*time.Second; w.now < end; w.wait(10 * ms) {
		w.command(record.Command{Barrier: &struct{}{}}, func(record.Result) {})
	}
	if !w.holds(standby) {
		w.fail("%s never counted as caught up", standby.name)
	}
	standby.drive.steady = 0
	on()
}

// shrinkBesideLaggards retires one of five while the two oldest followers are back, but get nothing of what they missed.
func (w *world) shrinkBesideLaggards() {
	w.awaitFiveHolders()
	followers := without(w.holders(), w.leader())
	slices.SortFunc(followers, func(a, b *machine) int {
		return int(w.newest.MemberByKey(a.key).ReplicaID) - int(w.newest.MemberByKey(b.key).ReplicaID)
	})
	laggards, leaving := followers[:2], followers[3]
	on := w.powerCut(laggards...)
	w.flood()
	w.wait(2 * time.Second)
	for _, m := range laggards {
		m.drive.steady = 1400 * ms
	}
	on()
	w.await("their return", settleLimit, func() bool { return len(w.newest.Plan.Away) == 0 })
	w.flood()
	unfit := w.leader().process.member.Status().Unfit
	lagging := slices.Contains(unfit, laggards[0].process.member.Self().Member) && slices.Contains(unfit, laggards[1].process.member.Self().Member)
	leaving.retiring = true
	w.chores++
	w.retire(leaving)
	if w.watchFor(300*ms, w.joint) && lagging && !slices.Contains(w.newest.Holders.Voters, w.newest.MemberByKey(followers[2].key).ReplicaID) {
		w.fail("%s was dropped for holders that are behind", followers[2].name)
	}
	for _, m := range laggards {
		m.drive.steady = 0
	}
	w.join(leaving.offers, func() {})
	w.wait(3 * time.Second)
}

// electionsBeforeStandIn restarts the leader every two minutes while a holder is away.
func (w *world) electionsBeforeStandIn() {
	w.settle()
	away := w.follower()
	on := w.kill(away)
	for range 2 {
		w.rest(2 * time.Minute)
		w.kill(w.leader())()
	}
	w.rest(timing.ShrinkAfter - 4*time.Minute)
	w.await("a stand-in", settleLimit, func() bool { return !w.holds(away) })
	on()
	w.rest(timing.UnsteadyFor)
}

// deadStandby must not keep a dead holder from being removed.
func (w *world) deadStandby() {
	w.awaitFiveHolders()
	standby, dead := w.awaitStandby(), w.follower()
	on := w.kill(standby)
	w.kill(dead)
	dead.retiring = true
	w.chores++
	w.retire(dead)
	w.await("the removal", settleLimit, func() bool { return w.newest.MemberByKey(dead.key) == nil })
	w.join(dead.offers, func() {})
	on()
}

// joinBesideALoss brings in a member with storage just after the only other one is lost.
func (w *world) joinBesideALoss() {
	w.settle()
	server := w.machines[0]
	on := w.kill(server)
	w.wait(time.Second)
	heir := w.join(server.offers, func() {})
	w.wait(timing.SwapAfter)
	w.await("three running holders", 2*timing.SwapAfter, func() bool { return w.holds(heir) && !w.holds(server) })
	on()
	w.rest(timing.UnsteadyFor)
}

// heirDeclines has the member that made a removal acceptable turn out not to hold. Nobody has accepted a shrink.
func (w *world) heirDeclines() {
	w.settle()
	old := w.follower()
	heir := w.replace(old)
	heir.declines = true
	on := w.kill(heir)
	w.await("the request", settleLimit, func() bool { return w.newest.MemberByKey(old.key).Retiring })
	on()
	w.await("its refusal", settleLimit, func() bool { member := w.newest.MemberByKey(heir.key); return member != nil && member.Declines })
	if w.wait(2 * time.Second); len(w.newest.Holders.Voters) < 3 {
		w.fail("the Body went down to one holder unasked")
	}
	heir.declines = false
	heir.amend(func(c *msg.Condition) { c.Declines = false })
}

// stutteringLeader stalls the leader's disk again and again, each time for less than counts as a stall.
func (w *world) stutteringLeader() {
	w.settle()
	worn := w.leader()
	for _, m := range w.machines {
		m.drive.typical = min(m.drive.typical, 2*ms)
	}
	barriers := func(d time.Duration) {
		for end := w.now + d; w.now < end; w.wait(20 * ms) {
			w.command(record.Command{Barrier: &struct{}{}}, func(record.Result) {})
		}
	}
	for range 3 {
		mend := w.stallLog(worn)
		barriers(1500 * ms)
		mend()
		barriers(200 * ms)
	}
	if w.leader() == worn {
		w.fail("the lead has stayed on %s", worn.name)
	}
}

// fleetingHolder is back for a moment every few seconds. The standby must take its place all the same.
func (w *world) fleetingHolder() {
	w.awaitStandby()
	m := w.follower()
	for range 6 {
		on := w.kill(m)
		w.wait(4 * time.Second)
		w.recover()
		on()
		w.wait(w.between(200*ms, 800*ms))
		if !w.holds(m) {
			return
		}
	}
	w.fail("%s still holds", m.name)
}

// returnBehind brings a holder back on a slow disk. No status may count on it before it has what it missed.
func (w *world) returnBehind() { w.bringBackBehind(func(*machine) {}) }

// returnToAnElection moves the lead just then, so that the holder is judged by a leader that has yet to hear from it.
func (w *world) returnToAnElection() {
	w.bringBackBehind(func(leader *machine) {
		w.wait(w.between(0, 500*ms))
		w.kill(leader)()
	})
}

func (w *world) bringBackBehind(meanwhile func(leader *machine)) {
	w.settle()
	m, leader := w.follower(), w.leader()
	on := w.kill(m)
	w.flurry()
	w.wait(2 * time.Second)
	missed, id := leader.drive.lastIndex(), w.newest.MemberByKey(m.key).ID
	m.drive.steady = 300 * ms
	on()
	meanwhile(leader)
	counted := w.watchFor(5*time.Second, func() bool {
		return slices.ContainsFunc(w.members(), func(other *machine) bool {
			if !other.running() {
				return false
			}
			s := other.process.member.Status()
			return s.Majority && slices.Contains(s.Up, id) && !slices.Contains(s.Unfit, id)
		})
	})
	if has := m.drive.lastIndex(); counted && has < missed && has != 0 {
		w.fail("%s counts with %d of %d entries", m.name, has, missed)
	}
	m.drive.steady = 0
}

// lastIndex is 0 if the log is empty, as after a snapshot.
func (d *drive) lastIndex() uint64 {
	if len(d.entries) == 0 {
		return 0
	}
	return d.entries[len(d.entries)-1].Index
}

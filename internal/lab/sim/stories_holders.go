package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// beginSwap takes a holder away, and returns once its swap is half done.
func (w *world) beginSwap() heal {
	w.await("a standby", settleLimit, func() bool { return len(w.newest.Holders.Learners) > 0 })
	h := w.pause(w.follower(), false)
	if !w.watchFor(settleLimit, w.joint) {
		w.fail("stuck: a silent holder was not swapped")
	}
	return h
}

func (w *world) splitDuringSwap() {
	w.outlast(w.evenSplit())
	w.settle()
	wake := w.beginSwap()
	mend := w.evenSplit()
	w.linger()
	wake()
	w.outlast(mend)
}

// crashInSwap loses the leader, or all power, around the end of a joint state. Raft can fork if
// entries outlive their commit index, panic if applied passes it, and linger in the joint state.
func (w *world) crashInSwap() {
	wake := w.beginSwap()
	if w.oneIn(2) {
		w.watchFor(time.Second, func() bool { return !w.joint() })
	}
	w.wait(w.between(0, 4*w.latency))
	if w.oneIn(2) {
		w.powerCut(w.members()...)()
	} else {
		w.outlast(w.powerCut(w.leader()))
	}
	w.recover()
	wake()
}

// endOfSwap loses the leader as well as the outgoing holder, at the instant when the joint state
// ends or the swap is reported done. The rest must carry on, unless the holders that they show
// lack a majority, and must then say whom they are waiting for.
func (w *world) endOfSwap() {
	wake := w.beginSwap()
	reported := w.oneIn(2)
	w.watchFor(time.Second, func() bool { return !w.joint() && (!reported || len(w.newest.Parting) == 0) })
	leader := w.leader()
	on := w.powerCut(leader)
	w.wait(history.RecoveryLimit)
	for _, m := range filter(w.members(), (*machine).running) {
		s := m.process.member.Status()
		up := func(replicaID uint64) bool { return w.machine(s.View.MemberByReplica(replicaID).Name).running() }
		if !s.Majority && (s.View.Needed().Majority(up) || !strings.Contains(s.Reason, leader.name+" is out of reach")) {
			w.fail("%s shows the holders as %+v, yet waits: %s", m.name, s.View.Needed(), s.Reason)
		}
	}
	w.endure(time.Second, all(on, wake))
}

// idleSwap interrupts a swap while no value flows, so that no later entry comes to finish it.
func (w *world) idleSwap() {
	w.draining = true
	w.review()
	wake := w.beginSwap()
	pick(&w.timeline, w.kill, w.handOver)(w.leader())()
	w.await("the swap to end", history.RecoveryLimit, func() bool { return len(w.newest.Needed().Outgoing) == 0 })
	w.draining = false
	wake()
}

// electionInSwap loses the leader when slow disks have yet to apply a change of holders. Raft
// silently refuses to campaign until they have.
func (w *world) electionInSwap() {
	leader := w.leader()
	heir := w.replace(w.follower())
	var slow []heal
	for _, m := range without(w.machines, leader) {
		slow = append(slow, w.slowDisk(m))
	}
	w.await("the heir to start", settleLimit, heir.running)
	w.watchFor(settleLimit, w.joint)
	w.wait(w.between(0, 100*ms))
	w.outlast(all(w.kill(leader), all(slow...)))
}

// rollCallInSwap restarts a holder that only the newcomer can reach while a swap goes by. Its roll
// call must not go on waiting for the holders that it remembers.
func (w *world) rollCallInSwap() {
	leader, old := w.leader(), w.follower()
	starter := without(w.holders(), leader, old)[0]
	on := w.kill(starter)
	mend := w.bring("split", w.impairBothWays([]*machine{starter}, []*machine{leader, old}, cutting))
	heir := w.join(old.offers, func() {})
	w.await("a standby", settleLimit, func() bool { return len(w.newest.Holders.Learners) > 0 })
	on()
	w.await("the newcomer's news", settleLimit, func() bool { return starter.process.endTo(heir.key) != nil })
	w.wait(100 * ms)
	old.retiring = true
	w.chores++
	w.retire(old)
	w.await("the removal", settleLimit, func() bool { return old.gone })
	w.outlast(all(w.kill(leader), mend))
}

// brokenCopy cuts off a newcomer again and again as the pages of its copy arrive. Raft sends a
// follower nothing more until it is told how the last copy ended.
func (w *world) brokenCopy() {
	newcomer := w.replace(w.follower())
	for range 3 {
		if w.watchFor(3*time.Second, func() bool { return newcomer.running() && newcomer.process.awaitsBulk() }) {
			w.endure(w.between(0, 3*time.Second), w.split(newcomer))
		}
	}
}

// lossDuringCopy loses a holder for good, and then another before the first one's heir has any
// of the state. The third has all that was saved, and the heir must be able to vote for it.
func (w *world) lossDuringCopy() {
	first := w.follower()
	second := pick(&w.timeline, without(w.holders(), first)...)
	w.kill(first)
	heir := w.replace(first)
	unchoke := w.impair(w.machines, []*machine{heir}, choking)
	w.await("the heir to hold", chokeTime, func() bool {
		return slices.Contains(w.holders(), heir) && len(w.newest.Needed().Outgoing) == 0
	})
	if w.wait(200 * ms); w.newest.MemberByKey(first.key) == nil && heir.process.awaitsBulk() {
		w.fail("%s was removed before its heir had the state", first.name)
	}
	unchoke()
	w.outlast(w.kill(second))
}

// electionsBeforeSwap cuts the leader off for a moment while a holder is away, which must not put off its swap.
func (w *world) electionsBeforeSwap() {
	w.await("a standby", settleLimit, func() bool { return len(w.newest.Holders.Learners) > 0 })
	away := w.follower()
	on := w.kill(away)
	w.wait(7 * time.Second)
	mend := w.split(w.leader())
	w.wait(2500 * ms)
	mend()
	w.await("the swap", 5*time.Second, func() bool { return !slices.Contains(w.holders(), away) })
	on()
}

// longAbsence keeps a holder away under load. Once what it has missed far outweighs the state,
// the others must not keep all that for it to replay.
func (w *world) longAbsence() {
	w.tuning.CheckpointBytes, w.tuning.KeptLogBytes, w.tuning.ChunkBytes = 2<<10, 0, 512
	w.powerCut(w.members()...)()
	w.settle()
	on := w.kill(w.follower())
	var lately int64 // the state's largest size in the last two seconds, since readers empty it by fits
	for end := w.now + 20*time.Second; w.now < end; w.wait(100 * ms) {
		if w.flurry(); w.now > end-2*time.Second {
			lately = max(lately, w.ask(body.Question{Traffic: true}).StoredBytes)
		}
	}
	d, kept := w.leader().drive, int64(0)
	for _, e := range d.entries[d.position(d.trimmed+1):] {
		kept += int64(len(e.Data))
	}
	// What the leader wants kept reaches the log a second late.
	if stored := w.ask(body.Question{Traffic: true}).StoredBytes; kept > max(2*stored, lately)+16<<10 && d.position(d.trimmed+1) < len(d.entries)/2 {
		w.fail("the leader keeps %d bytes of log for a state of %d", kept, stored)
	}
	// New values queue behind the backlog of whatever only that host could run. All else must flow on.
	stranded := w.strandedOutputs()
	for _, name := range stranded {
		w.checker.Stalled(name, true)
	}
	on()
	w.recover()
	w.draining = true
	w.review()
	w.await("the backlog to drain", settleLimit, func() bool { return w.checker.Outstanding() == 0 })
	for _, name := range stranded {
		w.checker.Stalled(name, false)
	}
	w.draining = false
	w.review()
}

// strandedOutputs names the outputs that are fed by a component which no running host can take.
func (w *world) strandedOutputs() (names []string) {
	program := w.leader().process.member.Program()
	refused := func(s *workload.Stage) bool {
		at, _ := program.Index(w.workload.Components[s.Component].Name)
		_, placed := w.newest.Plan.HostOf(at)
		return !placed
	}
	for _, output := range w.workload.Outputs {
		if slices.ContainsFunc(w.workload.Oracle(output).Routes, func(r *workload.Route) bool { return slices.ContainsFunc(r.Stages, refused) }) {
			names = append(names, w.workload.Components[output].Name)
		}
	}
	return names
}

// heirRestarts replaces the only holder, and restarts its heir just as the joint state ends. The
// heir may wake still needing the vote of the founder, whose log is longer.
func (w *world) heirRestarts() {
	w.decline(w.machines[1:]...)
	heir := w.replace(w.leader())
	heir.drive.typical = 8 * ms
	w.watchFor(settleLimit, w.joint)
	w.watchFor(settleLimit, func() bool { return !w.joint() })
	w.wait(w.between(0, 2*w.latency))
	w.powerCut(heir)()
}

// unknownHeir replaces the only holder while one member is cut off from it, so that only a third
// can tell that member of the heir.
func (w *world) unknownHeir() {
	w.decline(w.machines[1:]...)
	founder := w.leader()
	w.bring("split", w.impairBothWays([]*machine{founder}, w.machines[1:2], cutting))
	w.wait(3 * time.Second)
	w.replace(founder)
}

// missedJoin replaces a holder while another is off, and then loses everyone who knows both that
// one and the newcomer. The two are a majority, and must meet.
func (w *world) missedJoin() {
	sleeper := w.follower()
	on := w.kill(sleeper)
	heir := w.replace(pick(&w.timeline, without(w.holders(), sleeper)...))
	w.await("the heir's replica", settleLimit, func() bool {
		return slices.Contains(w.holders(), heir) && len(w.newest.Needed().Outgoing) == 0
	})
	others := w.powerCut(without(w.machines, sleeper, heir)...)
	on()
	w.outlast(others)
}

// longSleeper keeps a member off while all the others are replaced, twice over.
func (w *world) longSleeper() {
	sleeper := w.machines[3]
	on := w.kill(sleeper)
	for range 2 {
		for _, m := range without(w.members(), sleeper) {
			w.replace(m)
			w.await("the removal", settleLimit, func() bool { return w.newest.MemberByKey(m.key) == nil })
		}
	}
	on()
}

// joinsAtOnce asks for several changes of holders together, of which Raft silently drops all but
// one, with the leader among those to go and newcomers that need a snapshot that names them.
func (w *world) joinsAtOnce() {
	w.wait(2 * time.Second)
	w.replace(w.leader())
	w.join([]string{view.Storage}, func() {})
	w.join([]string{view.Storage}, func() {})
	w.await("five holders", 2*settleLimit, func() bool { return w.settled() && len(w.newest.Holders.Voters) == 5 })
}

// shrinkAndGrow loses two of five holders for minutes, and then a third.
func (w *world) shrinkAndGrow() {
	voters := func(n int) func() bool {
		return func() bool { return len(w.newest.Holders.Voters) == n && !w.joint() }
	}
	w.await("five holders", settleLimit, voters(5))
	lost := shuffled(&w.timeline, w.members())[:2]
	away := w.powerCut(lost...)
	w.rest(5 * time.Minute)
	w.await("three holders", settleLimit, voters(3))
	w.wait(time.Second)
	w.outlast(w.kill(w.follower()))
	away()
	w.proveWakeful(lost...)
	w.await("five holders again", settleLimit, voters(5))
}

func (w *world) replaceFounders() {
	for _, m := range w.members() {
		w.replace(m)
		w.recover()
		w.settle()
	}
}

// intruders removes a member while it sleeps, so that it wakes believing that it belongs.
func (w *world) intruders() {
	m := w.victim()
	w.flurry()
	wake := w.pause(m, w.oneIn(2))
	w.replace(m)
	w.await("the removal", settleLimit, func() bool { return w.newest.MemberByKey(m.key) == nil })
	wake()
	w.await("the removed member to be told", settleLimit, func() bool { return m.gone })
	for range 3 {
		w.endure(time.Second, w.replay())
	}
}

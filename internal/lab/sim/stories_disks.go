package sim

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// powerCuts requires that every replica survives, since no healthy disk may look stale.
func (w *world) powerCuts() {
	before := w.newest
	for range 5 {
		w.flurry()
		w.powerCut(w.members()...)()
		if w.linger(); w.oneIn(2) {
			w.recover()
		}
	}
	w.settle()
	for _, member := range before.Members {
		if w.newest.Member(member.ID).ReplicaID != member.ReplicaID {
			w.fail("a power cut cost %s its replica", member.Name)
		}
	}
}

// savedThenDark cuts all power at the instant when a value is reported saved, and brings back
// everyone but the leader, whose disk was the fastest.
func (w *world) savedThenDark() {
	w.perhapsTrustReboots()
	leader := w.leader()
	var slow []heal
	for _, m := range without(w.members(), leader) {
		slow = append(slow, w.slowDisk(m))
	}
	w.flurry()
	w.awaitPromise()
	last := w.powerCut(leader)
	all(w.powerCut(without(w.members(), leader)...), all(slow...))()
	w.endure(time.Second, last)
}

// slowLeaderDisk moves work while the leader's disk is the slowest, so that followers apply each
// plan, and act on it, before the leader has.
func (w *world) slowLeaderDisk() {
	for range 4 {
		w.endure(500*ms, all(w.slowDisk(w.leader()), w.kill(w.follower())))
	}
}

// movedFolders gives every holder's files a new owner after a crash, so that the Body waits until the owner vouches.
func (w *world) movedFolders() {
	w.flurry()
	on := w.powerCut(w.members()...)
	for _, m := range w.members() {
		m.condemn()
		m.drive.lineage.Touch(w.random.Uint64())
	}
	on()
	height := w.newest.Height
	if w.wait(3 * time.Second); w.leader().process.member.Status().Majority {
		w.fail("copied folders led on from height %d", height)
	}
	for _, m := range shuffled(&w.timeline, w.members())[:2] {
		w.vouch(m)
	}
}

// oldDiskMajority saves values on two holders, turns one's disk back, and leaves it alone with the
// third. Plain Raft loses the values, and if the disk was the leader's, uses its term twice.
func (w *world) oldDiskMajority() {
	w.perhapsTrustReboots()
	w.turnBackAmongStrangers(pick(&w.timeline, w.copyBack, w.rollBack, w.emptyDisk))
}

// perhapsTrustReboots takes away the wait after a reboot, which would cover for the rule that a story aims at.
func (w *world) perhapsTrustReboots() {
	if w.oneIn(2) {
		w.choose(view.Settings{TrustReboots: true})
	}
}

// strictRollCall is oldDiskMajority without local evidence, under a strict roll call.
func (w *world) strictRollCall() {
	w.beStrict()
	w.turnBackAmongStrangers(w.reimage)
}

func (w *world) clonedImage() {
	w.withEveryoneUp(func(m *machine) heal { return w.clone(m, perfectImage) })
}

// clonePastACut starts an image of the leader while one follower cannot reach the original. The
// other follower refuses the clone, so only through the first can it say what it knows.
func (w *world) clonePastACut() {
	w.refusesClones = true
	m, f := w.leader(), w.follower()
	w.takeBackups()
	mend := w.cutLink(m, f)
	w.wait(w.between(0, time.Second))
	w.takeBackups()
	w.endure(4*time.Second, w.clone(m, perfectImage))
	mend()
	w.settle()
}

// cloneAcrossASplit starts an image of a holder, and splits the network so that
// the clone and its original each have a bare majority.
func (w *world) cloneAcrossASplit(how likeness) {
	holders := shuffled(&w.timeline, w.holders())
	m, far := holders[0], holders[1:1+len(holders)/2]
	w.takeBackups()
	w.flurry()
	destroy := w.clone(m, how)
	mend := w.split(append(slices.Clone(far), w.machines[len(w.machines)-1])...)
	w.outlast(all(shuffled(&w.timeline, []heal{mend, destroy})...))
	w.settle()
}

// forgetfulWitness has a holder that cannot write clear a clone from memory, restart, and meet
// the original. Only the third holder, which the original cannot reach, can remind it.
func (w *world) forgetfulWitness() {
	holders := shuffled(&w.timeline, w.holders())
	m, witness, third := holders[0], holders[1], holders[2]
	mendThird, mendWitness := w.cutLink(m, third), w.cutLink(m, witness)
	mendDisk := pick(&w.timeline, w.stallDisk, w.fillDisk)(witness)
	w.wait(3 * time.Second)
	w.takeBackups()
	destroy := w.clone(m, perfectImage)
	mendClone := w.cutLink(w.machines[len(w.machines)-1], witness)
	w.wait(history.RecoveryLimit)

	on := w.powerCut(witness)
	all(mendDisk, mendWitness, on)()
	w.outlast(all(destroy, mendThird, mendClone))
	w.settle()
}

// imagePastACut takes a leader's disk back by the one sync that no mark records. The follower that
// has those values is slow to campaign, and only the other follower can reach it.
func (w *world) imagePastACut(stall time.Duration) {
	m, behind := w.leader(), w.follower()
	knowing := without(w.holders(), m, behind)[0]
	mendBehind := w.cutLink(m, behind)
	w.wait(3 * time.Second)

	sync := w.stallDisk(m)
	w.takeBackups()
	for _, s := range w.senders {
		s.produce()
	}
	w.wait(4*w.latency + 30*ms)
	mendKnowing, mendDisk := w.cutLink(m, knowing), w.stallDisk(knowing)
	sync()
	w.awaitPromise()
	all(w.reimage(m), mendBehind)()
	w.wait(stall)
	mendDisk()
	w.outlast(mendKnowing)
}

func (w *world) cutLink(a, b *machine) heal {
	return w.bring("one link cut", w.impairBothWays([]*machine{a}, []*machine{b}, cutting), a, b)
}

func (w *world) beStrict() {
	w.command(record.Command{Settings: &view.Settings{}}, func(record.Result) {})
	w.wait(2 * time.Second)
	w.settle()
}

func (w *world) turnBackAmongStrangers(turnBack func(*machine) heal) {
	w.takeBackups()
	behind := w.follower()
	rejoin := w.split(behind)
	w.wait(2 * time.Second)
	pair := shuffled(&w.timeline, without(w.holders(), behind))
	mend := w.split(pair[0])
	on := turnBack(pair[1])
	rejoin()
	on()
	w.outlast(mend)
}

// oldLeader turns a leader's disk back to before its election, and leaves it with the two of five
// holders that missed that. Plain Raft lets it win the same term again.
func (w *world) oldLeader() {
	w.await("five holders", settleLimit, func() bool { return w.settled() && len(w.newest.Holders.Voters) == 5 })
	w.takeBackups()
	behind, term := shuffled(&w.timeline, without(w.holders(), w.leader()))[:2], w.newest.Plan.Term
	rejoin := w.split(behind...)
	w.wait(2 * time.Second)
	w.kill(w.leader())()
	w.await("an election", settleLimit, func() bool { return w.newest.Plan.Term > term })
	w.recover()
	leader := w.leader()
	mend := w.split(without(without(w.members(), behind...), leader)...)
	on := pick(&w.timeline, w.copyBack, w.rollBack)(leader)
	rejoin()
	on()
	w.outlast(mend)
}

// oldHolders pairs an ex-holder that slept through its demotion with a restored disk. Together
// they are a majority of the holders that once were.
func (w *world) oldHolders() {
	w.takeBackups()
	former := w.holders()
	wake := w.beginSwap()
	w.await("the swap", settleLimit, func() bool { return !w.joint() })
	w.wait(time.Second)
	sleeper := filter(former, func(m *machine) bool { return m.asleep > 0 })[0]
	restored := pick(&w.timeline, without(former, sleeper)...)
	mend := w.split(sleeper, restored)
	w.copyBack(restored)()
	wake()
	w.outlast(mend)
}

// withEveryoneUp turns a disk back while all its witnesses can speak. Plain Raft panics at the
// leader's first heartbeat.
func (w *world) withEveryoneUp(turnBack func(*machine) heal) {
	for range 2 {
		w.takeBackups()
		w.wait(w.between(0, time.Second))
		w.flurry()
		w.endure(w.between(0, 3*time.Second), turnBack(w.victim()))
		w.settle()
	}
}

package sim

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/history"
	"github.com/hearthnet/bodyline/internal/ledger"
	"github.com/hearthnet/bodyline/internal/workload"
)

// story is a script of faults. The seed still draws the program, the victims and all timing.
type story struct {
	name string
	// hosts and storers size the Body. Zero leaves it to the seed.
	hosts, storers int
	play           func(*world)
}

// Stories names every story.
func Stories() (names []string) {
	for _, s := range stories {
		names = append(names, s.name)
	}
	return names
}

func (w *world) chooseStory() story {
	chosen := stories[0]
	if w.oneIn(4) {
		chosen = pick(&w.timeline, stories...)
	}
	if i := slices.Index(Stories(), w.result.Story); i >= 0 {
		chosen = stories[i]
	} else if w.result.Story != "" {
		w.fail("there is no story called %q", w.result.Story)
		w.check()
	}
	w.result.Story = chosen.name
	return chosen
}

var stories = []story{
	{"chaos", 0, 0, (*world).chaos},
	{"calm", 0, 0, (*world).calm},

	{"long-pause", 0, 3, func(w *world) { w.endure(40*time.Second, w.pause(w.victim(), w.oneIn(2))) }},
	{"split-2-2", 4, 4, (*world).splitDuringSwap},
	{"split-3-3", 6, 6, (*world).splitDuringSwap},
	{"split-4-4", 8, 8, (*world).splitDuringSwap},
	{"deaf-leader", 0, 3, func(w *world) { w.outlast(w.oneWayCut(w.leader(), true)) }},
	{"bridge", 5, 5, func(w *world) { w.outlast(w.bridge(pick(&w.timeline, w.members()...))) }},
	{"small-packets", 0, 3, func(w *world) { w.outlast(w.smallPackets(w.leader())) }},
	{"stalled-leader", 0, 3, func(w *world) { w.outlast(w.stallDisk(w.leader())) }},
	{"second-loss", 5, 5, (*world).secondLoss},
	{"two-hosts", 0, 3, (*world).sendThroughTwoHosts},
	{"away-and-back", 5, 3, (*world).awayAndBack},
	{"power-cuts", 0, 0, (*world).powerCuts},
	{"quick-restarts", 0, 3, (*world).quickRestarts},
	{"replace-founders", 0, 3, (*world).replaceFounders},
	{"hand-overs", 0, 3, (*world).handOvers},
	{"full-body", 0, 0, (*world).fullBody},
	{"shrink-and-grow", 5, 5, (*world).shrinkAndGrow},
	{"moved-folders", 3, 3, (*world).movedFolders},
	{"intruders", 4, 3, (*world).intruders},

	{"crash-in-swap", 4, 4, (*world).crashInSwap},
	{"joins-at-once", 3, 3, (*world).joinsAtOnce},
	{"idle-leader-lost", 0, 3, (*world).idleLeaderLost},

	{"old-disk-majority", 3, 3, (*world).oldDiskMajority},
	{"old-holders", 4, 4, (*world).oldHolders},
	{"old-image", 0, 3, func(w *world) { w.withEveryoneUp(w.reimage) }},
	{"cloned-image", 0, 3, func(w *world) { w.withEveryoneUp(func(m *machine) heal { return w.clone(m, true) }) }},
	{"strict-roll-call", 3, 3, (*world).strictRollCall},
}

// endure keeps a fault in force for d, and lets the Body recover from both its ends.
func (w *world) endure(d time.Duration, h heal) {
	w.wait(d)
	w.recover()
	w.flurry()
	h()
	w.recover()
}

// outlast endures a fault until every deadline that it set has passed.
func (w *world) outlast(h heal) { w.endure(history.RecoveryLimit+time.Second, h) }

func (w *world) follower() *machine { return pick(&w.timeline, without(w.holders(), w.leader())...) }

// calm requires that nothing is replanned when nothing goes wrong.
func (w *world) calm() {
	w.wait(3 * time.Second)
	epoch := w.newest.Plan.Epoch
	if w.wait(5 * time.Second); w.newest.Plan.Epoch != epoch {
		w.fail("a calm Body replanned: %s", w.newest.Plan.Cause)
	}
}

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

// joinsAtOnce asks for several changes of holders together, of which Raft silently drops all but
// one, with the leader among those to go and newcomers that need a snapshot that names them.
func (w *world) joinsAtOnce() {
	w.wait(2 * time.Second)
	w.replace(w.leader())
	w.join([]string{ledger.Storage}, func() {})
	w.join([]string{ledger.Storage}, func() {})
	w.await("five holders", 2*settleLimit, func() bool { return w.settled() && len(w.newest.Holders.Voters) == 5 })
}

func (w *world) secondLoss() {
	w.await("five holders", settleLimit, func() bool { return w.settled() && len(w.newest.Holders.Voters) == 5 })
	w.flurry()
	first := w.kill(w.leader())
	w.linger()
	w.outlast(all(first, w.powerCut(w.victim())))
}

func (w *world) sendThroughTwoHosts() {
	w.doubleSends = 1
	for range 3 {
		w.flurry()
		w.endure(time.Second, w.pause(w.victim(), false))
	}
}

// awayAndBack moves a fold off a host and back onto it, while that host hears nothing of either.
func (w *world) awayAndBack() {
	for range 2 {
		m := w.hostOf(workload.Fold)
		w.flurry()
		mend := w.split(m)
		w.recover()
		w.wait(time.Second)
		successor := w.hostOf(workload.Fold)
		w.flurry()
		on := w.kill(successor)
		mend()
		w.endure(time.Second, on)
		w.settle()
	}
}

// powerCuts requires that every seat survives, since no healthy disk may look stale.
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
		if w.newest.Member(member.ID).Seat != member.Seat {
			w.fail("a power cut cost %s its seat", member.Name)
		}
	}
}

// quickRestarts brings the leader back before anyone misses it, when it leads nothing.
func (w *world) quickRestarts() {
	for range 4 {
		w.flurry()
		w.kill(w.leader())()
		w.recover()
	}
}

// idleLeaderLost takes the leader from a Body at rest, whose followers' leases never run out.
func (w *world) idleLeaderLost() {
	w.rest(15 * time.Second)
	w.outlast(w.powerCut(w.leader()))
}

// rest lets d pass with nothing sent.
func (w *world) rest(d time.Duration) {
	w.draining = true
	w.review()
	w.wait(d)
	w.draining = false
	w.review()
}

// fullBody stalls the readers until the backlog reaches its limit, and loses a host meanwhile.
func (w *world) fullBody() {
	limit := func(bytes int64) {
		w.command(ledger.Command{Settings: &ledger.Settings{LimitBytes: bytes}}, func(ledger.Result) {})
		w.await("the new limit", settleLimit, func() bool { return w.newest.Settings.LimitBytes == bytes })
	}
	var readers []heal
	for _, f := range w.readers[:len(w.workload.Outputs)] {
		readers = append(readers, w.stall(f))
	}
	limit(4 << 10)
	refusals := w.refusals
	w.await("refusals", settleLimit, func() bool { return w.refusals > refusals+20 })
	w.endure(time.Second, w.kill(w.victim()))
	w.settle()
	limit(0)
	all(readers...)()
}

// shrinkAndGrow loses two of five holders for minutes, and then a third.
func (w *world) shrinkAndGrow() {
	voters := func(n int) func() bool {
		return func() bool { return len(w.newest.Holders.Voters) == n && !w.joint() }
	}
	w.await("five holders", settleLimit, voters(5))
	away := w.powerCut(shuffled(&w.timeline, w.members())[:2]...)
	w.rest(5 * time.Minute)
	w.await("three holders", settleLimit, voters(3))
	w.wait(time.Second)
	w.outlast(w.kill(w.follower()))
	away()
	w.await("five holders again", settleLimit, voters(5))
}

// movedFolders moves every holder's folder, so that the Body waits until the owner vouches.
func (w *world) movedFolders() {
	w.flurry()
	on := w.powerCut(w.members()...)
	for _, m := range w.members() {
		m.condemn()
		m.drive.lineage.Copied = w.random.Uint64()
	}
	on()
	height := w.newest.Height
	if w.wait(3 * time.Second); w.leader().process.member.Status().Majority {
		w.fail("copied folders led on from height %d", height)
	}
	for _, m := range shuffled(&w.timeline, w.members())[:2] {
		m.process.do(func() { w.must(m.process.member.Vouch()) })
	}
}

func (w *world) replaceFounders() {
	for _, m := range w.members() {
		w.replace(m)
		w.recover()
		w.settle()
	}
}

func (w *world) handOvers() {
	for range 3 {
		w.flurry()
		w.endure(time.Second, w.handOver(w.victim()))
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

// oldDiskMajority saves values on two holders, turns one's disk back, and leaves it alone with the
// third. Plain Raft loses the values, and if the disk was the leader's, uses its term twice.
func (w *world) oldDiskMajority() {
	w.turnBackAmongStrangers(pick(&w.timeline, w.copyBack, w.rollBack, w.emptyDisk))
}

// strictRollCall is oldDiskMajority without local evidence, which only a strict roll call survives.
func (w *world) strictRollCall() {
	w.command(ledger.Command{Settings: &ledger.Settings{StrictRollCall: true}}, func(ledger.Result) {})
	w.wait(2 * time.Second)
	w.settle()
	w.turnBackAmongStrangers(w.reimage)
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

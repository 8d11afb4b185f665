package sim

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// story is a script of faults. The seed still draws the program, the victims and all timing.
type story struct {
	name string
	// hosts and storers size the Body. Zero leaves it to the seed, and noStorers means none.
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
	switch w.random.IntN(8) {
	case 0:
		chosen = stories[1]
	case 1, 2:
		chosen = pick(&w.timeline, filter(stories, func(s story) bool { return pending[s.name] == "" })...)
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

var stories = slices.Concat([]story{
	{"chaos", 0, 0, (*world).chaos},
	{"churn", 0, 0, (*world).churn},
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
	{"saved-then-dark", 0, 3, (*world).savedThenDark},
	{"quick-restarts", 0, 3, (*world).quickRestarts},
	{"replace-founders", 0, 3, (*world).replaceFounders},
	{"hand-overs", 0, 3, (*world).handOvers},
	{"full-body", 0, 0, (*world).fullBody},
	{"strained-hosts", 0, 3, (*world).strainedHosts},
	{"shrink-and-grow", 5, 5, (*world).shrinkAndGrow},
	{"moved-folders", 3, 3, (*world).movedFolders},
	{bulkStory, 0, 3, (*world).largeValues},
	{unevenStory, 0, 3, (*world).largeValues},
	{crampedStory, 0, 3, (*world).largeValues},
	{"flapping-leader", 0, 3, func(w *world) { w.flapUnderBacklog(w.leader) }},
	{"flapping-replica", 0, 3, func(w *world) { w.flapUnderBacklog(w.otherStorer) }},
	{"intruders", 4, 3, (*world).intruders},

	{"rolling-upgrade", 0, 3, (*world).rollingUpgrade},
	{"live-edits", 0, 0, (*world).liveEdits},
	{"screens", 0, 0, (*world).screens},
	{"slow-values", 0, 3, (*world).slowValues},

	{"crash-in-swap", 4, 4, (*world).crashInSwap},
	{"end-of-swap", 4, 4, (*world).endOfSwap},
	{"heir-restarts", 3, 1, (*world).heirRestarts},
	{"slow-leader-disk", 5, 5, (*world).slowLeaderDisk},
	{"unknown-heir", 3, 1, (*world).unknownHeir},
	{"missed-join", 4, 3, (*world).missedJoin},
	{"long-sleeper", 4, 3, (*world).longSleeper},
	{"joins-at-once", 3, 3, (*world).joinsAtOnce},
	{"idle-swap", 4, 4, (*world).idleSwap},
	{"election-in-swap", 3, 3, (*world).electionInSwap},
	{"roll-call-in-swap", 3, 3, (*world).rollCallInSwap},
	{"broken-copy", 3, 3, (*world).brokenCopy},
	{"loss-during-copy", 3, 3, (*world).lossDuringCopy},
	{"troubled-heir", 3, 3, (*world).troubledHeir},
	{"stalled-heir", 3, 3, (*world).stalledHeir},
	{"copy-outlasts-loss", 3, 3, (*world).copyOutlastsLoss},
	{"retire-beside-heirs", 5, 5, (*world).retireBesideHeirs},
	{"elections-before-swap", 5, 4, (*world).electionsBeforeSwap},
	{"long-absence", 3, 3, (*world).longAbsence},
	{"short-log", 0, 3, (*world).shortLog},
	{"idle-leader-lost", 0, 3, (*world).idleLeaderLost},

	{"old-disk-majority", 3, 3, (*world).oldDiskMajority},
	{"old-leader", 5, 5, (*world).oldLeader},
	{"old-holders", 4, 4, (*world).oldHolders},
	{"old-image", 0, 3, func(w *world) { w.withEveryoneUp(w.reimage) }},
	{"cloned-image", 0, 3, (*world).clonedImage},
	{"strict-clone", 0, 3, func(w *world) { w.beStrict(); w.clonedImage() }},
	{"clone-past-a-cut", 3, 3, (*world).clonePastACut},
	{"clone-across-a-split", 0, 3, func(w *world) { w.cloneAcrossASplit(imageElsewhere) }},
	{"forgetful-witness", 3, 3, (*world).forgetfulWitness},
	{"image-past-a-cut", 3, 3, func(w *world) { w.imagePastACut(2 * time.Second) }},
	{"two-histories", 0, 3, (*world).twoHistories},
	{"strict-roll-call", 3, 3, (*world).strictRollCall},
}, replayStories, readStories, watchdogStories, accordStories, fitnessStories, timeStories, choiceStories, rebootStories, nightStories, remoteStories, blindStories, tailStories, cardStories, harshStories())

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

func (w *world) secondLoss() {
	w.awaitFiveHolders()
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

// quickRestarts brings the leader back before anyone misses it, when it leads nothing.
func (w *world) quickRestarts() {
	for range 4 {
		w.flurry()
		w.kill(w.leader())()
		w.recover()
	}
}

// shortLog loses the leader just as a holder that is behind comes back, and may be first to stand.
func (w *world) shortLog() {
	for range 3 {
		mend := w.split(w.follower())
		w.wait(w.between(100*ms, 3*time.Second))
		w.flurry()
		on := w.kill(w.leader())
		mend()
		w.endure(time.Second, on)
		w.settle()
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
		w.command(record.Command{Settings: &view.Settings{LimitBytes: bytes}}, func(record.Result) {})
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

func (w *world) handOvers() {
	for range 3 {
		w.flurry()
		w.endure(time.Second, w.handOver(w.victim()))
		w.settle()
	}
}

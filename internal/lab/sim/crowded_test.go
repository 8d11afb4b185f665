package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// crowdedLoad is several times what slow hosts can save.
const crowdedLoad = 40_000

func crowded(neighbours, slowness int) func(*world) {
	return func(w *world) { w.slowDown(); w.crowd, w.slowness = neighbours, slowness }
}

// starved has hosts so slow that an effect falls behind its source, and may need minutes to catch up.
func starved(w *world) { crowded(11, 500)(w); w.slowAction = 2 * time.Second }

func storm(w *world) { w.outlast(w.powerCut(w.leader())) }

// The samples are small, since each seed plays up to twelve Bodies. Two of the stories are late too often for a count to tell.
func TestMissesOfCrowdedHostsStayBounded(t *testing.T) {
	testkit.Long(t)
	boundMisses(t, map[string]survey{
		"loss-after-a-return": {scripted(3, crowded(7, 150), (*world).loseAfterAReturn), 6, bound{worst: Miss{Late: 90 * time.Second}, usual: 25 * time.Second, late: 5}},
		"overload":            {scripted(3, crowded(11, 200), (*world).loseUnderOverload), 6, bound{worst: Miss{Late: 45 * time.Second}, usual: 15 * time.Second, late: 6}},
		"storm":               {scripted(3, func(w *world) { starved(w); w.withDevices = false }, storm), 6, bound{worst: Miss{Late: time.Minute}, usual: 25 * time.Second, late: 6}},
	})
}

// This test and the next show what is left of journal/bugs/crowded-hosts.md.
func TestCrowdedHosts(t *testing.T) {
	testkit.Long(t)
	showMisses(t, map[string]trigger{
		"loss-after-a-return": {scripted(3, crowded(7, 150), (*world).loseAfterAReturn), 80, Miss{Late: 45 * time.Second}},
		"overload":            {scripted(3, crowded(11, 200), (*world).loseUnderOverload), 60, Miss{Late: 45 * time.Second}},
		"storm":               {scripted(3, starved, storm), 12, Miss{Late: 30 * time.Second}},
	})
}

func TestAReturnOfCrowdedHostsSlowsNoOtherBody(t *testing.T) {
	unlessShort(t)
	if t.Parallel(); known.Bug(t, slowedDown) {
		return
	}
	for seed := range uint64(40) {
		if result := scripted(5, crowded(11, 150), (*world).returnBesideAQuietBody)(seed); result.Failure != "" {
			t.Fatalf("seed %d: %s", seed, result.Failure)
		}
	}
}

func (w *world) loseAfterAReturn() {
	w.excuseAll(crowdedHosts)
	end := w.surgeAll(crowdedLoad)
	w.endure(10*time.Second, w.kill(w.machines[0]))
	w.wait(time.Second)
	w.excuseAll(noExcuse)
	w.outlast(w.kill(w.machines[1]))
	all(end, w.unload)()
}

func (w *world) loseUnderOverload() {
	w.excuseAll(crowdedHosts)
	end := w.surgeAll(crowdedLoad)
	w.wait(3 * time.Second)
	w.excuseAll(noExcuse)
	w.outlast(w.powerCut(w.leader()))
	all(end, w.unload)()
}

const slowedDown = "an untouched Body's value took"

// returnBesideAQuietBody brings back two hosts of busy Bodies. One that has no member on them must not feel it.
func (w *world) returnBesideAQuietBody() {
	at := slices.IndexFunc(w.neighbours, func(n *world) bool { return len(n.machines) == 3 })
	if at < 0 {
		return
	}
	quiet := w.neighbours[at]
	w.excuseAll(crowdedHosts)
	var ends []heal
	for _, b := range w.bodies() {
		if b != quiet {
			ends = append(ends, b.surge(crowdedLoad/len(w.neighbours)))
		}
	}
	w.endure(5*time.Second, all(w.kill(w.machines[3]), w.kill(w.machines[4])))
	var slowest time.Duration
	quiet.excused = noExcuse
	for range 5 {
		quiet.review()
		quiet.recover()
		took, _ := quiet.recovery.Took()
		slowest = max(slowest, took)
		w.wait(300 * ms)
	}
	all(all(ends...), w.unload)()
	for _, b := range w.bodies() {
		b.finish() // so that this hides no other failure
	}
	if slowest > history.RecoveryLimit {
		w.fail("an untouched Body stalled for %v", slowest)
	} else if slowest > time.Second {
		w.fail("%s %v", slowedDown, slowest)
	}
}

// noticeTheCrowd has every host know that it is crowded, so that its Bodies rest between their waves.
func (w *world) noticeTheCrowd() {
	for _, b := range w.bodies() {
		for _, m := range b.machines {
			m.amend(func(c *msg.Condition) { c.Shared, c.Crowded = true, true })
		}
	}
}

// Half of the senders heed their rests, and the others are turned away. The checker holds both to the promises, through a loss.
func TestBodiesThatRestKeepTheirPromises(t *testing.T) {
	testkit.Long(t)
	rests := 0
	for seed := range uint64(4) {
		result := scripted(3, crowded(7, 150), func(w *world) {
			w.noticeTheCrowd()
			w.excuseAll(crowdedHosts)
			end := w.surgeAll(crowdedLoad)
			w.wait(5 * time.Second)
			w.endure(3*time.Second, w.powerCut(w.leader()))
			all(end, w.unload)()
			for _, b := range w.bodies() {
				for _, s := range b.senders {
					rests += s.rests
				}
			}
		})(seed)
		if result.Failure != "" {
			t.Fatalf("seed %d: %s", seed, result.Failure)
		}
	}
	if rests == 0 {
		t.Error("no host asked for a rest")
	}
}

const slowlyReplaced = "replacing a holder took"

// This shows what is left of journal/bugs/slow-replacement-under-overload.md. The fleet allows a replacement as long.
func TestABodyThatRestsReplacesAHolderWithinTenSeconds(t *testing.T) {
	unlessShort(t)
	if t.Parallel(); known.Bug(t, slowlyReplaced) {
		return
	}
	for seed := range uint64(20) {
		if result := scripted(3, crowded(11, 200), (*world).replaceUnderOverload)(seed); result.Failure != "" {
			t.Fatalf("seed %d: %s", seed, result.Failure)
		}
	}
}

func (w *world) replaceUnderOverload() {
	w.noticeTheCrowd()
	w.excuseAll(crowdedHosts)
	end := w.surgeAll(crowdedLoad)
	w.wait(5 * time.Second)
	old, began := w.leader(), w.now
	on := w.powerCut(old)
	w.replace(old)
	w.await("the removal", 2*settleLimit, func() bool { return w.newest.MemberByKey(old.key) == nil })
	took := w.now - began
	on()
	all(end, w.unload)()
	for _, b := range w.bodies() {
		b.finish() // so that this hides no other failure
	}
	if took > 10*time.Second {
		w.fail("%s %v", slowlyReplaced, took)
	}
}

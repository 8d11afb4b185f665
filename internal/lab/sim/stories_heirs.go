package sim

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/history"
)

// emptyHeir replaces a holder with one whose copy of the state is held back.
func (w *world) emptyHeir(old *machine) (heir *machine, unchoke heal) {
	heir = w.replace(old)
	return heir, w.impair(w.machines, []*machine{heir}, choking)
}

func (w *world) awaitHolding(heirs ...*machine) {
	w.await("the heirs to hold", chokeTime, func() bool {
		return len(without(heirs, w.holders()...)) == 0 && len(w.newest.Needed().Outgoing) == 0
	})
}

// troubledHeir restarts any holders, the heir among them, while the heir has no state. Nothing is
// promised about time while the copy is held back, but the two that remain must then carry on.
// Under the strict roll call, a reboot in mid-swap waits for the dead holder, and so for the owner.
func (w *world) troubledHeir() {
	old := w.follower()
	w.kill(old)
	heir, unchoke := w.emptyHeir(old)
	w.watchFor(chokeTime, func() bool { return slices.Contains(w.holders(), heir) })
	w.wait(w.between(0, 200*ms))
	w.draining = true
	second := pick(&w.timeline, without(w.holders(), heir, old)...)
	for range 1 + w.random.IntN(3) {
		victims := pick(&w.timeline, []*machine{heir}, []*machine{second}, []*machine{heir, second}, without(w.holders(), old))
		w.endure(w.between(0, time.Second), w.powerCut(victims...))
		w.wait(w.between(0, time.Second))
	}
	w.wait(3 * time.Second)
	unchoke()
	on := w.kill(second)
	w.wait(chokeTime)
	w.draining = false
	w.review()
	w.outlast(on)
	w.vouchIfAwaited(old)
}

// vouchIfAwaited plays the owner's part if the promises let the Body wait for a holder that is gone for good.
// Every member must then say so.
func (w *world) vouchIfAwaited(gone *machine) {
	w.wait(history.RecoveryLimit)
	present := w.fit()
	if w.recovery != nil || !slices.ContainsFunc(present, func(m *machine) bool { return m.mayWait(present) }) {
		return
	}
	if !present[0].process.member.Status().Majority {
		w.endWait(gone, present)
		w.requireRecovery()
	}
}

// copyOutlastsLoss loses the other follower while an heir's copy is on its way. The Body waits
// for that copy, and recovers in time only if the leader does not begin it again.
func (w *world) copyOutlastsLoss() {
	old := w.follower()
	w.kill(old)
	heir, unchoke := w.emptyHeir(old)
	w.awaitHolding(heir)
	w.await("the copy to begin", chokeTime, heir.process.awaitsBulk)
	w.wait(300 * ms)
	if s := w.leader().process.member.Status(); !slices.Contains(s.Unfit, heir.process.member.Self().Member) {
		w.fail("the leader counts on %s, which has no state", heir.name)
	}
	on := w.kill(without(w.holders(), heir, w.leader())[0])
	w.wait(2500 * ms)
	unchoke()
	w.outlast(on)
}

// retireBesideHeirs retires two sound holders of five while two others have no state yet. The
// Body must not come to depend on those before they have it.
func (w *world) retireBesideHeirs() {
	w.await("five holders", settleLimit, func() bool { return w.settled() && len(w.newest.Holders.Voters) == 5 })
	others := shuffled(&w.timeline, without(w.holders(), w.leader()))
	w.kill(others[0])
	w.kill(others[1])
	// The heirs must also be able to run whatever the two that retire do.
	others[0].offers = slices.Compact(slices.Sorted(slices.Values(slices.Concat(others[0].offers, others[2].offers, others[3].offers))))
	first, unchokeFirst := w.emptyHeir(others[0])
	second, unchokeSecond := w.emptyHeir(others[1])
	w.awaitHolding(first, second)
	for _, m := range others[2:] {
		m.retiring = true
		w.chores++
		w.retire(m)
	}
	w.outlast(all(unchokeFirst, unchokeSecond))
}

// stalledHeir kills an heir before its disk has taken its replica id, and then another holder. The heir
// returns with nothing, so the Body must not have come to count on it.
func (w *world) stalledHeir() {
	old := w.follower()
	w.kill(old)
	heir := w.replace(old)
	unstall := w.stallDisk(heir)
	w.await("the heir's replica", settleLimit, func() bool {
		member := w.newest.MemberByKey(heir.key)
		return member != nil && member.ReplicaID != 0
	})
	w.wait(time.Second)
	second := pick(&w.timeline, without(w.holders(), heir, old)...)
	back, on := w.kill(heir), w.kill(second)
	unstall()
	back()
	w.outlast(on)
}

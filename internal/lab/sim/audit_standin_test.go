package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func serves(m *machine) bool { return m.process.member.Status().Majority }

// awaitDispute returns once a machine has stopped for a difference of contents. No recovery is timed until resume.
func (w *world) awaitDispute(m *machine) (resume func()) {
	w.excuse(disputed)
	w.await("a stop", 2*timing.AuditInterval, func() bool { return strings.Contains(m.process.member.Status().Reason, "differs") })
	return func() {
		w.excuse(noExcuse)
	}
}

func playBesideAPlainMember(t *testing.T, play func(*world)) {
	t.Parallel()
	requirePass(t, runStory(Config{Seed: 1, adjust: keepsLongLog}, func(*world) story { return story{"stand-in-amid-dispute", 4, 3, play} }), 1)
}

// journal/bugs/stand-in-outvotes-sound-holders.md
func TestAStandInDoesNotDecideADisputeForTheLeaderThatFilledIt(t *testing.T) {
	playBesideAPlainMember(t, func(w *world) {
		w.becomeWitnesses()
		w.settle()
		wake, replaced := w.kill(w.follower()), w.addStrayKey(w.leader())
		resume := w.awaitDispute(w.leader())
		w.rest(timing.ShrinkAfter + timing.AuditInterval)
		wake()
		w.await("the leader to be replaced", 2*timing.AuditInterval, replaced)
		resume()
	})
}

func TestAStandInThatWasFilledBeforeADisputeIsNoWitnessEither(t *testing.T) {
	playBesideAPlainMember(t, func(w *world) {
		w.becomeWitnesses()
		w.settle()
		wrong, absent, standIn := w.leader(), w.follower(), without(w.machines, w.holders()...)[0]
		sound := without(w.holders(), wrong, absent)[0]
		w.rest(2 * timing.AuditInterval)
		wake := w.kill(absent)
		w.rest(2 * timing.AuditInterval)
		w.addStrayKey(wrong)
		w.rest(timing.ShrinkAfter)
		if !slices.Contains(w.holders(), standIn) {
			w.fail("nobody stands in")
		}
		resume := w.awaitDispute(sound)
		for _, m := range []*machine{standIn, sound, wrong} { // No restart forgets the dispute, or whose copy the stand-in is.
			on := w.kill(m)
			if w.wait(history.RecoveryLimit); slices.ContainsFunc(filter(w.machines, (*machine).running), serves) {
				w.fail("the Body goes on without %s", m.name)
			}
			on()
			w.wait(history.RecoveryLimit)
			w.requireNoMajority(true, wrong, sound, standIn)
		}
		on := w.kill(sound)
		w.wait(history.RecoveryLimit)
		w.vouch(standIn)
		w.await("the owner's choice to serve", history.RecoveryLimit, func() bool { return serves(standIn) })
		for _, m := range []*machine{sound, absent} {
			m.drive.erase()
			m.condemn()
		}
		on()
		wake()
		resume()
	})
}

func TestAVouchEndsADisputeWithAHolderThatHasLostItsData(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	requirePass(t, scripted(3, nil, func(w *world) {
		w.becomeWitnesses()
		source, refilled := w.leader(), w.follower()
		wrong, on := without(w.holders(), source, refilled)[0], w.kill(refilled)
		refilled.drive.erase()
		refilled.condemn()
		w.addStrayKey(wrong)
		on()
		resume := w.awaitDispute(source)
		on = w.kill(wrong)
		wrong.drive.erase()
		on()
		w.wait(history.RecoveryLimit)
		w.vouch(source)
		w.await("the others to serve", history.RecoveryLimit, func() bool { return serves(source) })
		resume()
	})(1), 1)
}

func TestACopyBecomesAWitnessOnceAllHoldersHaveAgreed(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	requirePass(t, scripted(3, nil, func(w *world) {
		w.becomeWitnesses()
		source, refilled := w.leader(), w.follower()
		wrong, on := without(w.holders(), source, refilled)[0], w.kill(refilled)
		refilled.drive.erase()
		refilled.condemn()
		on()
		w.wait(timing.AuditInterval + history.RecoveryLimit)
		w.await("the holder to be replaced", 2*timing.AuditInterval, w.addStrayKey(wrong))
	})(1), 1)
}

func TestACopyIsNoWitnessAfterAnUpgradeEither(t *testing.T) {
	t.Parallel()
	requirePass(t, scripted(3, func(w *world) { w.foundedOld = true }, func(w *world) {
		wrong, refilled := w.leader(), w.follower()
		sound, on := without(w.holders(), wrong, refilled)[0], w.kill(refilled)
		refilled.drive.erase()
		refilled.condemn()
		w.addStrayKey(wrong)
		on()
		w.settle()
		w.roll(nextRelease, w.machines)
		w.awaitDispute(sound)
		w.outsidePromises = true
	})(1), 1)
}

func TestALoneHolderAndItsLaterCopyDoNotOverruleItsEarlierOne(t *testing.T) {
	t.Parallel()
	play := func(w *world) {
		founder := w.leader()
		w.join([]string{view.Storage}, func() {})
		w.await("a standby", settleLimit, func() bool { return w.settled() && len(w.newest.Holders.Learners) == 1 })
		w.wait(history.RecoveryLimit)
		sound := without(w.machines, founder)[0]
		w.addStrayKey(founder)
		w.join([]string{view.Storage}, func() {})
		w.awaitDispute(sound)
		w.outsidePromises = true
	}
	requirePass(t, runStory(Config{Seed: 1}, func(*world) story { return story{"lone-holder-goes-wrong", 1, 1, play} }), 1)
}

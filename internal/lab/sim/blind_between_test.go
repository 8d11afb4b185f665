package sim

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// joinedOnlyByTheRemoteHolder cuts the link between the two hosts at home, and requires that both go on working.
func joinedOnlyByTheRemoteHolder(t *testing.T, readable bool) {
	adjust := func(w *world) {
		w.expectRemote()
		w.lax, w.relayed, w.foundedOld, w.readableRemote = false, true, readable, readable
	}
	requirePass(t, scripted(3, adjust, func(w *world) {
		remote, laptop := w.addRemote()
		defer w.powerCut(laptop)()
		w.recover()
		home := without(w.holders(), remote)
		defer w.bring("one link cut", w.impair(home, home, cutting), home...)()
		w.wait(2 * history.RecoveryLimit)
		for _, m := range home {
			if !slices.Contains(w.newest.Plan.Hosts, m.process.member.Status().Self) {
				w.fail("%s is left out of the plan", m.name)
			}
		}
	})(1), 1)
}

func TestAReadableRemoteHolderJoinsTwoHostsThatCannotReachEachOther(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	joinedOnlyByTheRemoteHolder(t, true)
}

func TestABlindHolderJoinsTwoHostsThatCannotReachEachOther(t *testing.T) {
	t.Parallel()
	joinedOnlyByTheRemoteHolder(t, false)
}

// journal/bugs/blind-holder-behind-a-stalled-disk.md
func TestALeaderYieldsIfItsStalledDiskKeepsLargeValuesFromTheBlindHolder(t *testing.T) {
	t.Parallel()
	play := func(w *world) {
		w.equipAlike()
		w.admitRemote()
		bulk, first := w.watchBulk(), w.leader()
		defer w.stall(w.readers[0])()
		bulk.saveMore(1)
		defer w.stallState(first)()
		bulk.saveMore(3)
		if w.leader() == first {
			w.fail("the values were saved without another leader")
		}
	}
	requirePass(t, runStory(Config{Seed: 1, Story: sealedStory}, func(*world) story { return story{sealedStory, 2, 2, play} }), 1)
}

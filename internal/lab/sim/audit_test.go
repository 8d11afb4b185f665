package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/elections-put-off-comparison.md
func TestHoldersCompareTheirContentsThoughTheLeadKeepsChanging(t *testing.T) {
	testkit.Long(t)
	const unnoticed = "the wrong contents have gone unnoticed"
	t.Parallel()
	restless := story{"wrong-contents-amid-elections", 3, 3, func(w *world) {
		w.becomeWitnesses()
		wrong := w.follower()
		replaced := w.addStrayKey(wrong)
		for range 4 {
			w.wait(timing.AuditInterval / 2)
			wake := w.kill(w.leader())
			wake()
			w.await("a leader", settleLimit, w.settled)
		}
		if !replaced() {
			w.fail(unnoticed)
		}
	}}
	if result := runStory(Config{Seed: 1}, func(*world) story { return restless }); result.Failure != "" {
		t.Error(result.Failure)
	}
}

// keepsLongLog lets a holder that was away for minutes catch up by the log, and so be a witness of its own.
func keepsLongLog(w *world) { w.tuning.ChunkBytes, w.tuning.KeptLogBytes = 64<<20, 64<<20 }

// playDispute has two holders differ while the third is off, and calls then once that has been reported.
func playDispute(t *testing.T, then func(*world)) {
	play := scripted(3, keepsLongLog, func(w *world) {
		w.becomeWitnesses()
		wrong := w.follower()
		wake, replaced := w.kill(without(w.holders(), wrong, w.leader())[0]), w.addStrayKey(wrong)
		w.await("a report", 2*timing.AuditInterval, func() bool {
			return slices.ContainsFunc(wrong.process.member.Status().Troubles, func(t record.Trouble) bool { return strings.Contains(t.Cause, "other contents") })
		})
		then(w)
		wake()
		w.await("the holder to be replaced", 2*timing.AuditInterval, replaced)
	})
	requirePass(t, play(1), 1)
}

// journal/bugs/holders-differ-unnoticed.md
func TestADisputeIsReported(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	playDispute(t, func(*world) {})
}

func TestABodyStopsWhileItsOnlyTwoHoldersDiffer(t *testing.T) {
	testkit.Long(t)
	const goesOn = "the Body goes on with a state that may be wrong"
	t.Parallel()
	playDispute(t, func(w *world) {
		if w.wait(history.RecoveryLimit); slices.ContainsFunc(filter(w.machines, (*machine).running), serves) {
			w.fail(goesOn)
		}
	})
}

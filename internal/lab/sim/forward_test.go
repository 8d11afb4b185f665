package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestForwardedBacklogsArriveOnceAndInOrder(t *testing.T) {
	testkit.Long(t)
	unlessShort(t)
	t.Parallel()
	forwarded := 0
	for seed := range uint64(8) {
		forwarded += play(t, darkStory, 2+seed).Forwarded
	}
	if forwarded < 8 {
		t.Errorf("plans forwarded only %d backlogs", forwarded)
	}
}

// returnToADarkDisplay plays some seeds in which a shared host, the only display, has been away while values piled up for it.
func returnToADarkDisplay(t *testing.T, then func(w *world, back *machine, on heal, backlog int64)) {
	t.Parallel()
	adjust := func(w *world) {
		w.light, w.shared, w.onDisplays, w.lax = true, true, true, false
		w.tuning = body.Tuning{ChunkBytes: 16 << 10, WindowBytes: 16 << 10, PieceBytes: 1 << 10}
	}
	for seed, played := uint64(0), 0; played < 2; seed++ {
		result := scripted(3, adjust, func(w *world) {
			back := w.soleDisplay()
			if back == nil || w.withDevices {
				return
			}
			on, end := w.kill(back), w.surge(3000)
			w.wait(3 * time.Second)
			end()
			w.wait(time.Second)
			played++
			then(w, back, on, w.leader().process.member.StoredBytes())
			w.unload()
			w.settle()
		})(seed)
		if result.Failure != "" || seed > 100 {
			t.Fatalf("seed %d: %s", seed, result.Failure)
		}
	}
}

// requireNoBacklogAt watches a replica until the Body has drained, and that replica has had time to catch up.
func (w *world) requireNoBacklogAt(back *machine, backlog int64) {
	holdsIt := func() bool { return back.running() && back.process.member.StoredBytes() > backlog/2 }
	if w.watchFor(timing.PostponeTime+time.Second, holdsIt) {
		w.fail("the replica took in over half of a backlog of %d bytes, which was about to go", backlog)
	}
}

func TestAReplicaThatNoCommitNeedsIsSentNoForwardedBacklog(t *testing.T) {
	testkit.Long(t)
	returnToADarkDisplay(t, func(w *world, back *machine, on heal, backlog int64) {
		var readers []heal
		for _, f := range w.readers[:len(w.workload.Outputs)] {
			readers = append(readers, w.stall(f))
		}
		w.after(time.Second+time.Second/2, all(readers...))
		// A backlog is about to go only if its readers say so within the bound. Left to themselves, they may take longer.
		for _, f := range w.readers[:len(w.workload.Outputs)] {
			w.after(timing.PostponeTime-time.Second, f.acknowledge)
		}
		on()
		w.requireNoBacklogAt(back, backlog)
	})
}

func TestAReplicaThatCommitsNeedAppliesItsLogAfterTheDrain(t *testing.T) {
	testkit.Long(t)
	returnToADarkDisplay(t, func(w *world, back *machine, on heal, backlog int64) {
		defer w.kill(without(w.holders(), w.leader(), back)[0])()
		on()
		w.requireNoBacklogAt(back, backlog)
		if left := w.checker.Outstanding(); left > 1000 {
			w.fail("%d values are still owed", left)
		}
	})
}

func TestALargeValueDoesNotWaitForAReplicaThatOnlySyncs(t *testing.T) {
	testkit.Long(t)
	returnToADarkDisplay(t, func(w *world, back *machine, on heal, _ int64) {
		defer w.stall(w.readers[0])()
		defer w.kill(without(w.holders(), w.leader(), back)[0])()
		epoch := w.newest.Plan.Epoch
		on()
		w.await("a plan with the display", settleLimit, func() bool { return w.newest.Plan.Epoch > epoch && len(w.newest.Plan.Refusals) == 0 })
		w.remarks = "# " + strings.Repeat("a program that is a blob ", 1000) + "\n"
		program := w.newest.Program
		w.revision++
		w.deploy()
		w.await("the large program to be saved", 2*time.Second, func() bool { return w.newest.Program != program })
	})
}

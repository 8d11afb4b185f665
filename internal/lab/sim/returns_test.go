package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// soleDisplay returns the follower without which values still enter but are not shown, or nil.
func (w *world) soleDisplay() *machine {
	offering := func(offer string) []*machine {
		return filter(w.members(), func(m *machine) bool { return slices.Contains(m.offers, offer) })
	}
	if displays := offering("display"); len(displays) == 1 && displays[0] != w.leader() && len(without(offering("sensor"), displays...)) > 0 {
		return displays[0]
	}
	return nil
}

// returnToOwnBacklog plays some seeds in which a shared host comes back to work that only it can do.
func returnToOwnBacklog(t *testing.T, then func(w *world, back *machine)) {
	adjust := func(w *world) {
		w.light, w.shared, w.tuning = true, true, body.Tuning{ChunkBytes: 16 << 10, WindowBytes: 16 << 10}
	}
	played := 0
	for seed := uint64(0); played < 2; seed++ {
		result := scripted(3, adjust, func(w *world) {
			m := w.soleDisplay()
			if m == nil {
				return
			}
			on, end := w.kill(m), w.surge(3000)
			w.wait(4 * time.Second)
			if all(end, on)(); w.checker.Outstanding() > 3*credit.OldBacklog {
				played++
				then(w, m)
			}
			w.unload()
			w.settle()
		})(seed)
		if result.Failure != "" || seed > 100 {
			t.Fatalf("seed %d, after %d with a backlog: %s", seed, played, result.Failure)
		}
	}
}

func TestASharedHostWorksOffItsBacklogBeforeItsReplicaCatchesUp(t *testing.T) {
	unlessShort(t)
	t.Parallel()
	returnToOwnBacklog(t, func(w *world, back *machine) {
		last, backlog := back.drive.entries[len(back.drive.entries)-1].Index, w.checker.Outstanding()
		grown := func() bool {
			entries := back.drive.entries
			return len(entries) == 0 || entries[len(entries)-1].Index > last
		}
		if !w.watchFor(10*time.Second, grown) {
			w.fail("the replica was never sent anything")
		} else if left := w.checker.Outstanding(); left > backlog/2 {
			w.fail("the replica began to catch up while %d of %d values waited", left, backlog)
		}
	})
}

func TestAReplicaThatCommitsNeedDoesNotWaitForTheBacklog(t *testing.T) {
	unlessShort(t)
	t.Parallel()
	returnToOwnBacklog(t, func(w *world, back *machine) {
		epoch := w.newest.Plan.Epoch
		w.watchFor(10*time.Second, func() bool { return w.newest.Plan.Epoch > epoch })
		defer w.kill(without(w.holders(), w.leader(), back)[0])()
		p, saved := w.leader().process, false
		p.do(func() {
			p.member.Submit(record.Command{Label: map[string]string{"after": "the loss"}}, func(_ record.Result, err *body.Error) { saved = err == nil })
		})
		w.await("a save without the third holder", 3*time.Second, func() bool { return saved })
	})
}

func TestASharedHostWhoseDiskOpensSlowlyCostsOnePlan(t *testing.T) {
	t.Parallel()
	played := 0
	for seed := uint64(0); played < 2; seed++ {
		result := scripted(3, func(w *world) { w.widenWindows(); w.shared = true }, func(w *world) {
			m := w.follower()
			on := w.kill(m)
			w.wait(2 * time.Second)
			plan := w.newest.Plan
			mend := w.stallDisk(m)
			on()
			w.wait(500 * ms)
			mend()
			if w.settle(); len(plan.Refusals) > 0 {
				return
			}
			if played++; w.newest.Plan.Epoch != plan.Epoch+1 {
				w.fail("the return took %d plans", w.newest.Plan.Epoch-plan.Epoch)
			}
		})(seed)
		if result.Failure != "" || seed > 100 {
			t.Fatalf("seed %d: %s", seed, result.Failure)
		}
	}
}

// timeCopy is how long a holder that nothing needs waits for its snapshot, once it has greeted a leader.
func timeCopy(w *world) (waited time.Duration, played bool) {
	m := w.follower()
	on, end := w.kill(m), w.surge(3000)
	w.wait(4 * time.Second)
	if end(); len(w.newest.Plan.Refusals) > 0 {
		on()
		return 0, false
	}
	last, began := m.drive.entries[len(m.drive.entries)-1].Index, w.now
	on()
	w.await("the replica to catch up", 6*time.Second, func() bool {
		return len(m.drive.entries) == 0 || m.drive.entries[len(m.drive.entries)-1].Index > last
	})
	return w.now - began, true
}

func TestASharedHostsCopiesThatNobodyNeedsLetOtherBodiesGoFirst(t *testing.T) {
	t.Parallel()
	for _, shared := range []bool{false, true} {
		for seed, played := uint64(0), false; !played; seed++ {
			result := scripted(3, func(w *world) {
				w.light, w.shared, w.tuning = true, shared, body.Tuning{ChunkBytes: 16 << 10}
			}, func(w *world) {
				var waited time.Duration
				if waited, played = timeCopy(w); played && waited > time.Second != shared {
					w.fail("the copy came after %v, and the host is shared: %v", waited, shared)
				}
				w.unload()
				w.settle()
			})(seed)
			if result.Failure != "" || seed > 100 {
				t.Fatalf("seed %d: %s", seed, result.Failure)
			}
		}
	}
}

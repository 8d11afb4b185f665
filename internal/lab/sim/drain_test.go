package sim

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/elastic"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// stint gives each drain so many bytes in every 20 ms, and counts the times that one has to wait.
func (w *world) stint(bytes int, waits *int) {
	for _, m := range w.machines {
		m.hostLoop().allow = func(c *elastic.Claim) (int, time.Duration) {
			if c.Spent == 0 && bytes > 0 {
				return bytes, 0
			}
			c.Spent = 0
			*waits++
			return 0, 20 * ms
		}
	}
}

func TestABacklogKeepsToTheBudgetAsFarAsThePromiseAllows(t *testing.T) {
	unlessShort(t)
	returnToADarkDisplay(t, func(w *world, _ *machine, on heal, _ int64) {
		w.wait(time.Minute) // for a checkpoint
		w.stint(0, new(int))
		owed, epoch := w.checker.Outstanding(), w.newest.Plan.Epoch
		on()
		w.await("a plan with the display", settleLimit, func() bool { return w.newest.Plan.Epoch > epoch && len(w.newest.Plan.Refusals) == 0 })
		w.wait(time.Second)
		if left := w.checker.Outstanding(); left == owed || left < owed/2 {
			w.fail("with no budget, %d of %d values are owed after a second", left, owed)
		}
		if w.wait(history.RecoveryLimit - 2*time.Second); w.checker.Outstanding() > 0 {
			w.fail("%d of %d values are owed as the promised time ends", w.checker.Outstanding(), owed)
		}
		w.stint(1<<20, new(int))
	})
}

func TestFaultsLoseNothingWhileBacklogsWaitForTheBudget(t *testing.T) {
	unlessShort(t)
	t.Parallel()
	waits := 0
	for seed := range uint64(6) {
		requirePass(t, scripted(3, func(w *world) { w.light, w.onDisplays, w.shared = true, true, true }, func(w *world) {
			w.stint(1, &waits)
			w.darkDisplays()
		})(seed), seed)
	}
	if waits < 20 {
		t.Errorf("backlogs waited only %d times", waits)
	}
}

package sim

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// journal/bugs/elections-put-off-comparison.md
func TestHoldersCompareTheirContentsThoughTheLeadKeepsChanging(t *testing.T) {
	const unnoticed = "the wrong contents have gone unnoticed"
	t.Parallel()
	restless := story{"wrong-contents-amid-elections", 3, 3, func(w *world) {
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

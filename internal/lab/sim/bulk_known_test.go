package sim

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// silentLeaderAmongLargeValues plays the hardest fault of the story large-values, on links that are a third slower than its slowest.
func silentLeaderAmongLargeValues(seed uint64) Result {
	play := func(w *world) {
		bulk := w.watchBulk()
		for range 3 {
			w.awaitLevelLogs()
			widen := bulk.thin(w.machines, w.machines, w.machines)
			w.wait(w.between(time.Second, 3*time.Second))
			on := w.powerCut(w.leader())
			w.recover() // If the plan is late, this counts a miss, where the next would end the run.
			bulk.recover()
			all(widen, on)()
			bulk.recover()
			w.settle()
		}
		bulk.drain()
	}
	return runStory(Config{Seed: seed, Story: bulkStory}, func(*world) story { return story{bulkStory, 4, 3, play} })
}

// See journal/bugs/window-mistimes-its-path.md.
func TestKnownMissesBesideLargeValues(t *testing.T) {
	showMisses(t, map[string]trigger{"a silent leader on full links": {silentLeaderAmongLargeValues, 200, Miss{Late: longestWay}}})
}

func TestMissesBesideLargeValuesStayBounded(t *testing.T) {
	testkit.Long(t)
	boundMisses(t, map[string]survey{
		"a silent leader on full links": {silentLeaderAmongLargeValues, 12, bound{worst: Miss{Late: longestWay}, usual: secondTry, late: 6}},
	})
}

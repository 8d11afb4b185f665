package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// allowDisk sets the share of each host that runs.
func (w *world) allowDisk(bytes int64) {
	for _, m := range w.members() {
		if p := m.process; p != nil {
			p.do(func() {
				p.condition.DiskShare = bytes
				p.member.SetCondition(p.condition)
			})
		}
	}
}

func (w *world) stepWaitsForShare() bool {
	return slices.ContainsFunc(w.members(), func(m *machine) bool {
		return m.process != nil && slices.ContainsFunc(m.process.member.Status().Troubles, func(t record.Trouble) bool {
			return t.Kind == record.Paused && strings.Contains(t.Cause, "its next values need")
		})
	})
}

// See journal/bugs/history-drops-for-room.md.
func TestStepsThatWaitForAShareOfDiskLoseNothingToAFault(t *testing.T) {
	testkit.Long(t)
	unlessShort(t)
	t.Parallel()
	waits := 0
	play := func(w *world) {
		bulk := w.watchBulk()
		for range 3 {
			var readers []heal
			for _, f := range w.readers[:len(w.workload.Outputs)] {
				readers = append(readers, w.stall(f))
			}
			bulk.topUp()
			w.wait(w.between(0, 30*ms))
			w.allowDisk(pick[int64](&w.timeline, 1, 2, 4) * bulkBytes)
			if w.watchFor(2*time.Second, w.stepWaitsForShare) {
				waits++
			}
			on := w.kill(pick(&w.timeline, w.leader(), w.victim()))
			w.wait(2 * time.Second)
			on()
			w.allowDisk(0)
			all(readers...)()
			w.settle()
		}
		bulk.drain()
	}
	requireSeeds(t, 20, func(seed uint64) Result {
		return runStory(Config{Seed: seed, Story: bulkStory}, func(*world) story { return story{bulkStory, 4, 3, play} })
	})
	if t.Logf("%d steps waited", waits); waits == 0 {
		t.Error("no step waited")
	}
}

package sim

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// No checkpoint trims the log here, so only the leader's choice can bring a snapshot.
func TestAReturningHolderIsSentTheSmallerOfTheLogAndTheState(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for chunkBytes, wantsSnapshot := range map[int]bool{512: true, 1 << 20: false} {
		adjust := func(w *world) {
			w.light, w.tuning.ChunkBytes, w.tuning.CheckpointBytes, w.tuning.KeptLogBytes = true, chunkBytes, 64<<20, 64<<20
		}
		for seed := range uint64(3) {
			result := scripted(3, adjust, func(w *world) {
				m := w.follower()
				on := w.kill(m)
				last := m.drive.entries[len(m.drive.entries)-1].Index
				w.wait(5 * time.Second)
				on()
				w.settle()
				w.awaitLevelLogs()
				if copied := len(m.drive.entries) == 0 || m.drive.entries[0].Index > last; copied != wantsSnapshot {
					w.fail("with chunks of %d bytes, a snapshot was sent: %v", chunkBytes, copied)
				}
			})(seed)
			if result.Failure != "" {
				t.Errorf("seed %d: %s", seed, result.Failure)
			}
		}
	}
}

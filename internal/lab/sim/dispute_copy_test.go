package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// The leader is the wrong one here. A copy of its state would make the two agree, and leave no right one.
func TestAHolderThatFallsBehindInADisputeKeepsItsOwnState(t *testing.T) {
	t.Parallel()
	adjust := func(w *world) {
		w.expectRemote()
		w.light, w.tuning = true, body.Tuning{ChunkBytes: 1 << 10, CheckpointBytes: 8 << 10, KeptLogBytes: 1 << 10}
	}
	requireSeeds(t, 2, func(seed uint64) Result {
		var said bytes.Buffer
		play := func(w *world) {
			remote := w.admitRemote()
			wrong := w.leader()
			right := without(w.members(), remote, wrong)[0]
			w.addStrayKey(wrong)
			w.excuse(disputed)
			w.await("a difference", 2*timing.AuditInterval, func() bool {
				defer said.Reset()
				return bytes.Contains(said.Bytes(), []byte("differs from another's"))
			})
			w.wait(100 * ms)
			rejoin, end := w.split(right), w.surge(500)
			w.wait(3 * time.Second)
			end()
			rejoin()
			w.wait(history.RecoveryLimit)
			if s := wrong.process.member.Status(); s.Majority || !s.Split {
				w.fail("the Body goes on with the leader's state, or says %q", s.Reason)
			}
			w.outsidePromises = true
		}
		return runStory(Config{Seed: seed, adjust: adjust, Trace: &said}, func(*world) story { return story{"scripted", 2, 2, play} })
	})
}

package sim

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/history"
)

// In plain Raft nobody could win here. See journal/raft.md.
func TestHoldersElectThroughAHubWithTheShortestLog(t *testing.T) {
	t.Parallel()
	requireSeeds(t, 40, scripted(5, nil, func(w *world) {
		w.awaitFiveHolders()
		hub, leader := w.follower(), w.leader()
		rejoin, spokes := w.split(hub), without(w.holders(), hub, leader)
		w.wait(2 * time.Second)
		mends := []heal{w.kill(leader)}
		for i, spoke := range spokes {
			for _, other := range spokes[:i] {
				mends = append(mends, w.cutLink(spoke, other))
			}
		}
		term := w.newest.Plan.Term
		rejoin()
		w.await("a new leader's plan", history.RecoveryLimit, func() bool { return w.newest.Plan.Term > term })
		all(mends...)()
	}))
}

package sim

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/lag"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// An older release would not take a member for slow that announced itself as starved.
func TestNoMemberIsStarvedBeforeTheVersionRises(t *testing.T) {
	t.Parallel()
	requireSeeds(t, 2, scripted(3, func(w *world) { w.widenWindows(); w.foundAtOldest() }, func(w *world) {
		w.stayPut(timing.SlowSpell*3/4, lag.MostHunger, w.leader())
	}))
}

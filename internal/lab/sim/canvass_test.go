package sim

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// See journal/bugs/secret-waits-for-the-uplink.md.
func TestAHomeWithItsOwnMajorityChecksACredentialWithoutTheRemoteHolder(t *testing.T) {
	t.Parallel()
	requireSeeds(t, 2, scripted(3, func(w *world) { w.expectRemote(); w.light, w.foundedOld, w.mixed = true, false, false }, func(w *world) {
		remote, _ := w.addRemote()
		remote.distance = 200 * ms
		w.wait(10 * time.Second)
		p, began := w.leader().process, w.now
		var complete func() bool
		p.do(func() { complete = p.member.Canvass(view.Credential{}) })
		done := false
		for ; !done && w.now-began < time.Second; w.wait(25 * ms) {
			p.do(func() { done = complete() })
		}
		if took := w.now - began; took >= 2*remote.distance {
			w.fail("the canvass took %v, which is a round trip to the remote holder", took)
		}
	}))
}

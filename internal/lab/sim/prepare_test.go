package sim

import (
	"testing"
	"time"
)

// Nothing runs on a member from when it hears of a deploy until it has built the program. See journal/deploy-pause.md.
func TestAProgramIsBuiltBeforeItIsDeployed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		requirePass(t, scripted(3, func(w *world) { w.widenWindows() }, func(w *world) {
			w.wait(time.Second)
			before := w.newest.Program
			w.deploy()
			for began := w.now; w.newest.Plan.Program == before && w.now < began+5*time.Second; w.wait(ms / 20) {
				for _, m := range w.members() {
					member := m.process.member
					if v := member.View(); v.Plan.Employs(member.Self()) && member.Program().Hash != v.Program {
						w.fail("%s has yet to build the program that is deployed", m.name)
					}
				}
			}
			if w.newest.Plan.Program == before {
				w.fail("the deploy has not been planned")
			}
		})(seed), seed)
	}
}

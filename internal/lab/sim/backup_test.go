package sim

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
)

// See journal/bugs/backup-waits-for-a-commit.md.
func TestAFollowerOfAQuietBodyGivesABackupAtOnce(t *testing.T) {
	t.Parallel()
	requireSeeds(t, 5, scripted(3, func(w *world) { w.light, w.withDevices = true, false }, func(w *world) {
		w.draining = true
		w.review()
		w.wait(10 * time.Second)
		given, p := false, w.follower().process
		p.do(func() {
			p.member.Backup(func(image body.Image, err *body.Error) {
				if given = err == nil; given {
					image.Close()
				}
			})
		})
		if !w.watchFor(time.Second, func() bool { return given }) {
			w.fail("there is no backup after a second")
		}
		w.draining = false
		w.review()
	}))
}

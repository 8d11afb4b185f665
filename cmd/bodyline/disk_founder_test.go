package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
)

// journal/bugs/early-image-stops-body.md
func TestAnEarlyImageOfARemovedFounderStops(t *testing.T) {
	t.Parallel()
	a := mains(t, "a").found("storage,sensor,display")
	a.do("deploy", sums)
	sendNumbers(t, a.dir, 1, 3)
	a.host.stop()
	restore := a.takeImageWithIdentity()
	a.run()
	b := mains(t, "b").join(a, "storage,sensor,display")
	mains(t, "c").join(a, "storage")
	mains(t, "d").join(a, "storage").await("a standby", func(s bodyline.Status) bool { return s.Settled && len(s.Standbys) == 1 })
	b.do("remove", "a")
	restore()
	a.reboot().await("the image to stop", func(s bodyline.Status) bool { return !s.Majority && strings.Contains(s.Reason, "image") })
	sendNumbers(t, b.dir, 4, 6)
	receiveSums(t, b.dir, 1, 6)
}

// takeImageWithIdentity is takeImage for the host's identity folder too.
func (d *device) takeImageWithIdentity() (restore func()) {
	restoreData, identity, image := d.takeImage(), filepath.Join(d.dir, "identity"), filepath.Join(d.t.TempDir(), "identity")
	must(d.t, os.CopyFS(image, os.DirFS(identity)))
	return func() {
		restoreData()
		must(d.t, os.RemoveAll(identity))
		must(d.t, os.Rename(image, identity))
	}
}

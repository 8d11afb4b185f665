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
	restore, identity, image := a.takeImage(), filepath.Join(a.dir, "identity"), filepath.Join(t.TempDir(), "identity")
	must(t, os.CopyFS(image, os.DirFS(identity)))
	a.run()
	b := mains(t, "b").join(a, "storage,sensor,display")
	mains(t, "c").join(a, "storage")
	mains(t, "d").join(a, "storage").await("a standby", func(s bodyline.Status) bool { return s.Settled && len(s.Standbys) == 1 })
	b.do("remove", "a")
	restore()
	must(t, os.RemoveAll(identity))
	must(t, os.Rename(image, identity))
	a.reboot().await("the image to stop", func(s bodyline.Status) bool { return !s.Majority && strings.Contains(s.Reason, "image") })
	sendNumbers(t, b.dir, 4, 6)
	receiveSums(t, b.dir, 1, 6)
}

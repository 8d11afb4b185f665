package disk

import (
	"os"
	"path/filepath"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// After a failed sync, Linux keeps a file's pages in its cache and marks them clean. The file then reads as sound, a second
// sync succeeds without writing, and the bytes are gone at the next power cut. The test leaves b's file as such a sync would,
// and later empties that same file through a link. By then b is the only holder left that has had the value.
func TestALargeValueWhoseSyncOnceFailedSurvivesTheLossOfTheOtherCopy(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := NewDevice(t, "a").Found("storage")
	b, c := NewDevice(t, "b").Join(a, "storage"), NewDevice(t, "c").Join(a, "storage")
	a.HeldBy("a", "b", "c")
	a.Deploy(Frames)
	c.Host.Stop()
	SendFrames(t, a.Dir, 1)
	AwaitBlobs(t, b.Dir, 1)

	b.Kill()
	sealed, cached := BlobFiles(b.Dir)[0], filepath.Join(t.TempDir(), "cached")
	Must(t, os.Link(sealed, cached))
	Must(t, os.Rename(sealed, sealed+".part"))
	b.Run()
	Eventually(t, "b holds the value", func() bool {
		_, err := os.Stat(sealed)
		return err == nil
	})

	KillTogether(a, b)
	Must(t, os.WriteFile(cached, make([]byte, len(Read(t, cached))), 0o600))
	b.Run()
	ReceiveFrames(t, c.Run().Dir, 1)
}

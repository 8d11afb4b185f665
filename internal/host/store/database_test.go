package store

import (
	"errors"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

// Each flush overlaps only the one before, as those of a resumed copy do. Pebble sees no depth in that, and compacts nothing.
func TestWritesDoNotWaitForACompactionThatNeverBegins(t *testing.T) {
	withSmallFiles(t, func(t *testing.T, opts Options) {
		s := mustOpen(t, testDir, opts)
		stuck := time.AfterFunc(time.Minute, func() { s.fs.fuse.blow(errors.New("a write hangs")) })
		defer stuck.Stop()
		for step := range byte(3 * maxSublevels) {
			check(t, s.Share(1).State.Write([]disk.Change{{Key: []byte{1, step}, Value: []byte("a")}, {Key: []byte{1, step + 1}, Value: []byte("b")}}))
			check(t, s.state.Flush())
		}
		check(t, s.Close())
	})
}

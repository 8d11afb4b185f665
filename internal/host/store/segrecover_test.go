package store

import (
	"errors"
	"os"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

// journal/bugs/torn-end-votes.md
func TestDamageToTheLastFrameIsToldAfterAReboot(t *testing.T) {
	const nowhere = -1
	for _, at := range []int64{nowhere, 0, 4, 12, 4 + stampSize, frameHeaderSize, 400} {
		dir := t.TempDir()
		s := mustOpen(t, dir, Options{MarkerDir: t.TempDir()})
		check(t, appendNow(s.Share(0).Log, batchOf(1, 1, 1000)))
		path, start := s.log.files.path(s.log.last.segment), s.log.last.offset
		s.fs.fuse.blow(errors.New("the power is cut"))
		check(t, s.Close())
		if at != nowhere {
			contents, err := os.ReadFile(path)
			contents[start+at]++
			check(t, errors.Join(err, os.WriteFile(path, contents, 0o600)))
		}
		next := mustOpen(t, dir, Options{MarkerDir: t.TempDir()})
		if torn := disk.TornBetween(s.manifest.Reboot, next.manifest.Reboot); torn != (at != nowhere) {
			t.Errorf("with damage at byte %d, torn is %v", at, torn)
		}
		check(t, next.Close())
	}
}

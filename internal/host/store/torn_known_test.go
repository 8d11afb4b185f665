package store

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/garbled-header-is-not-torn.md
func TestALastFrameThatIsGarbledWithItsHeaderIsToldAfterAReboot(t *testing.T) {
	const unnoticed = "the log passes for whole"
	if known.Bug(t, unnoticed) {
		return
	}
	dir := t.TempDir()
	s := mustOpen(t, dir, Options{MarkerDir: t.TempDir()})
	check(t, appendNow(s.Share(0).Log, batchOf(1, 1, 1000)))
	path, start := s.log.files.path(s.log.last.segment), s.log.last.offset
	s.fs.fuse.blow(errors.New("the power is cut"))
	check(t, s.Close())
	contents, err := os.ReadFile(path)
	check(t, err)
	copy(contents[start:], bytes.Repeat([]byte{0xa5}, 512))
	check(t, os.WriteFile(path, contents, 0o600))
	next := mustOpen(t, dir, Options{MarkerDir: t.TempDir()})
	if !disk.TornBetween(s.manifest.Reboot, next.manifest.Reboot) {
		t.Error(unnoticed)
	}
	check(t, next.Close())
}

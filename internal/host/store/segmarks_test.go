package store

import (
	"errors"
	"os"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

// journal/bugs/zeroed-first-write-loses-value.md
func TestAMarkThatAKillLeftIsErasedAtTheNextStart(t *testing.T) {
	t.Parallel()
	dir, opts := t.TempDir(), Options{MarkerDir: t.TempDir(), segmentSize: firstSegmentSize}
	s := mustOpen(t, dir, opts)
	log, before := s.log, frame{}
	for log.last.segment == 1 {
		before = log.last
		check(t, appendNow(s.Share(0).Log, batchOf(before.stamp.Log+1, 1, 20<<10)))
	}
	killAndWrite := func(segment uint32, offset int64, data []byte) {
		s.fs.fuse.blow(errors.New("the process is killed"))
		check(t, s.Close())
		contents, err := os.ReadFile(log.files.path(segment))
		copy(contents[offset:], data)
		check(t, errors.Join(err, os.WriteFile(log.files.path(segment), contents, 0o600)))
	}
	mark := endMark(before.stamp)
	killAndWrite(1, before.offset+before.size(), mark[:])
	s = mustOpen(t, dir, opts)
	killAndWrite(2, 0, make([]byte, maxSector))
	opts.MarkerDir = t.TempDir()
	if next := mustOpen(t, dir, opts); !disk.TornBetween(s.manifest.Reboot, next.manifest.Reboot) {
		t.Error("the frame is lost, and nobody is told")
	}
}

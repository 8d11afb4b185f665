package store

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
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

// journal/bugs/garbled-header-is-not-torn.md
func TestALastFrameThatIsGarbledWithItsHeaderIsToldAfterAReboot(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const frameBytes = 20 << 10 // so that the last frame comes at every place in new segments and recycled ones
	for frames := range uint64(20) {
		for _, sector := range [][]byte{nil, bytes.Repeat([]byte{0xa5}, 512), make([]byte, 512)} {
			dir := t.TempDir()
			s := mustOpen(t, dir, Options{MarkerDir: t.TempDir(), segmentSize: firstSegmentSize})
			for range frames + 1 {
				check(t, appendNow(s.Share(0).Log, batchOf(1, 1, frameBytes)))
			}
			s.fs.fuse.blow(errors.New("the power is cut"))
			log := s.log
			check(t, s.Close())
			path, start := log.files.path(log.last.segment), log.last.offset
			contents, err := os.ReadFile(path)
			copy(contents[start:], sector)
			check(t, errors.Join(err, os.WriteFile(path, contents, 0o600)))
			next := mustOpen(t, dir, Options{MarkerDir: t.TempDir(), segmentSize: firstSegmentSize})
			told := disk.TornBetween(s.manifest.Reboot, next.manifest.Reboot) || next.manifest.Lineage != s.manifest.Lineage
			if told != (sector != nil) {
				t.Errorf("with frame %d at byte %d overwritten by %.4x, told is %v", frames, start, sector, told)
			}
			check(t, next.Close())
		}
	}
}

// journal/bugs/going-back-makes-log-torn.md
func TestALogFromBeforeEndMarksIsNotTakenForTorn(t *testing.T) {
	dir := t.TempDir()
	s := mustOpen(t, dir, Options{MarkerDir: t.TempDir()})
	log := s.log
	check(t, errors.Join(appendNow(s.Share(0).Log, batchOf(1, 1, 1000)), s.Close()))
	path := log.files.path(log.last.segment)
	contents, err := os.ReadFile(path)
	end, unmarked := log.last.offset+log.last.size(), log.last.frameHeader
	clear(contents[end:])
	unmarked.stamp.Log++
	unmarked.tableSize, unmarked.dataSize, unmarked.tableSum = 0, 0, checksum(nil)
	copy(contents[end:], unmarked.append(nil))
	check(t, errors.Join(err, os.WriteFile(path, contents, 0o600)))
	for range 2 {
		next := mustOpen(t, dir, Options{MarkerDir: t.TempDir()})
		if disk.TornBetween(s.manifest.Reboot, next.manifest.Reboot) {
			t.Error("a sound log counts as torn")
		}
		check(t, next.Close())
	}
}

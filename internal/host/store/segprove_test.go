package store

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

func TestAProofFindsDamageInAnyFrame(t *testing.T) {
	for _, index := range []uint64{1, 9, 10, 25, 40} {
		opts := Options{FS: vfs.NewCrashableMem(), MarkerDir: t.TempDir(), segmentSize: 16 << 10}
		s := mustOpen(t, testDir, opts)
		for i := range uint64(40) {
			check(t, appendNow(s.Share(0).Log, batchOf(i+1, 1, 1500)))
		}
		check(t, s.Close())
		other := mustOpen(t, testDir, opts).Share(1).Log
		check(t, other.Prove())
		flipEntry(t, opts.FS, batchOf(index, 1, 1500).Entries[0].Data)
		if err := other.Prove(); !errors.Is(err, disk.ErrDamaged) {
			t.Errorf("a flip in entry %d gave %v", index, err)
		}
	}
}

func TestAProofPassesALogThatIsBeingWrittenAndTrimmed(t *testing.T) {
	t.Parallel()
	log := mustOpen(t, t.TempDir(), Options{MarkerDir: t.TempDir(), segmentSize: 16 << 10}).Share(0).Log
	var done atomic.Bool
	var prover sync.WaitGroup
	defer func() { done.Store(true); prover.Wait() }()
	prover.Go(func() {
		for !done.Load() && log.Prove() == nil {
			continue
		}
	})
	for i := range uint64(300) {
		check(t, appendNow(log, batchOf(i+1, 1, 3000)))
		log.Trim(max(i, 20) - 20)
	}
	check(t, log.Prove())
}

func TestAStoreThatWasProvenOpensAgain(t *testing.T) {
	opts := Options{FS: vfs.NewCrashableMem(), MarkerDir: t.TempDir()}
	s := mustOpen(t, testDir, opts)
	runAll(t, s, script(1, 20))
	for _, path := range filesUnder(opts.FS, testCurrent) {
		if strings.Contains(path, "/MANIFEST-") {
			file, err := opts.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			check(t, err)
			_, err = file.WriteAt([]byte("ROT!"), 20)
			check(t, errors.Join(err, file.Close()))
		}
	}
	if _, err := contents(s); errors.Is(errors.Join(err, s.Share(0).Log.Prove()), disk.ErrDamaged) {
		return
	}
	check(t, s.Close())
	if after := mustOpen(t, testDir, opts); after.Share(0).Lineage != s.Share(0).Lineage {
		t.Errorf("it was set aside: %s", after.Notice())
	}
}

package store

import (
	"bytes"
	"errors"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

func TestTrimFreesSegmentsWithoutFurtherWrites(t *testing.T) {
	opts := Options{FS: vfs.NewMem(), MarkerDir: t.TempDir(), segmentSize: 16 << 10}
	synctest.Test(t, func(t *testing.T) {
		s := mustOpen(t, testDir, opts)
		check(t, appendNow(s.Share(0).Log, batchOf(1, 3, 100)))
		for index := range uint64(500) {
			check(t, appendNow(s.Share(1).Log, batchOf(index+1, 1, 4000)))
		}
		s.Share(1).Log.Trim(499)
		time.Sleep(10 * time.Second)
		if size := treeSize(opts.FS, testCurrent+"/"+logName); size > (fewSpares+3)*16<<10 {
			t.Errorf("%d bytes remain", size)
		}
		wantSpan(t, s.Share(0).Log, 1, 4)
	})
}

func TestALongLogThatIsTrimmedInBurstsWritesNoNewSegments(t *testing.T) {
	const kept, burst = 400, 100 // entries, of which a segment takes four
	opts := Options{FS: vfs.NewMem(), MarkerDir: t.TempDir(), segmentSize: 16 << 10}
	synctest.Test(t, func(t *testing.T) {
		s := mustOpen(t, testDir, opts)
		segments := func() int { return len(filesUnder(opts.FS, testCurrent+"/"+logName)) }
		var before int
		for index := uint64(1); index <= kept+4*burst; index++ {
			check(t, appendNow(s.Share(0).Log, batchOf(index, 1, 3900)))
			if index <= kept || index%burst != 0 {
				continue
			}
			if now := segments(); before != 0 && now > before+2 {
				t.Fatalf("%d segments were made since the last trim", now-before)
			}
			s.Share(0).Log.Trim(index - kept)
			time.Sleep(10 * time.Second)
			before = segments()
		}
	})
}

// With no witness, a missing segment must still be noticed, whether first, last or between.
func TestMissingSegmentWithoutWitness(t *testing.T) {
	opts := Options{FS: vfs.NewCrashableMem(), MarkerDir: t.TempDir(), segmentSize: 16 << 10}
	synctest.Test(t, func(t *testing.T) {
		s := mustOpen(t, testDir, opts)
		for index := range uint64(30) {
			check(t, appendNow(s.Share(index).Log, batchOf(1, 1, 2000)))
			synctest.Wait()
		}
		for _, path := range filesUnder(opts.FS, testCurrent+"/"+logName) {
			after := Options{FS: crashed(opts.FS, 0, nil), MarkerDir: t.TempDir()}
			check(t, after.FS.Remove(path))
			if got := outcome(t, after, s.Share(0).Lineage, nil, path); got != "set aside" {
				t.Errorf("the loss of %s was %s", path, got)
			}
		}
	})
}

// FuzzSegment opens a frame with right checksums around any table, followed by any bytes.
func FuzzSegment(f *testing.F) {
	whole := record{id: 1, meta: []byte("m"), span: span{4, 5}, index: 4, places: []place{{size: 2, sum: checksum([]byte("hi"))}}}
	f.Add(whole.append(nil), []byte("hi"), []byte{})
	f.Add(record{id: 1, meta: []byte("m"), span: span{0, math.MaxUint64}}.append(nil), []byte{}, []byte{0})
	f.Add([]byte{}, []byte{}, frameHeader{stamp: stamp{Log: 2}, segment: 1}.append(nil))
	f.Fuzz(func(t *testing.T, table, data, tail []byte) {
		header := frameHeader{
			segment: 1, oldest: 1, newest: 1,
			tableSize: uint32(len(table)), dataSize: uint32(len(data)), tableSum: checksum(table),
		}
		opts := Options{FS: vfs.NewMem(), MarkerDir: "unused"}.withDefaults()
		check(t, writeFile(opts.FS, "/0000000001.seg", bytes.Join([][]byte{header.append(nil), table, data, tail}, nil)))
		engine, _, err := openSegmentLog(newWatchedFS(testDir, opts), "/", opts)
		if errors.Is(err, disk.ErrDamaged) {
			return
		}
		check(t, err)
		defer func() { check(t, engine.close()) }()
		for id, log := range engine.index.logs {
			entries, err := engine.entries(id, log.span.first, log.span.end, math.MaxInt)
			if err != nil || len(entries) != len(log.places) {
				t.Fatalf("log %d opened, but gave %d of %d entries: %v", id, len(entries), len(log.places), err)
			}
		}
	})
}

func TestOnlySmallFramesGetSegmentsFilledWithZeros(t *testing.T) {
	for size, want := range map[int]int64{15 << 10: 4 * firstSegmentSize, 17 << 10: 0} {
		opts := Options{FS: vfs.NewMem(), MarkerDir: t.TempDir()}
		s := mustOpen(t, testDir, opts)
		for index := range uint64(9) { // past the middle of the second segment
			check(t, appendNow(s.Share(0).Log, batchOf(index+1, 1, size)))
		}
		check(t, s.Close())
		third, err := opts.FS.Stat(s.path(currentName, logName, "0000000003.seg"))
		if check(t, err); third.Size() != want {
			t.Errorf("after frames of %d bytes, the next segment has %d, not %d", size, third.Size(), want)
		}
	}
}

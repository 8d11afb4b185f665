package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/disk"
)

// spentFS says that it has no byte free, but takes writes.
type spentFS struct{ vfs.FS }

func (spentFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30}, nil
}

// The frame that lets entries go may be only in the kernel's cache when they are emptied.
func TestAPowerCutWhileSegmentsAreThinnedEmptiesNoEntryThatIsRetained(t *testing.T) {
	withSmallFiles(t, func(t *testing.T, opts Options) {
		const count = 12
		var dying atomic.Bool
		files := opts.FS
		opts.FS = beforeEachWrite(files, func(op errorfs.Op) error {
			if dying.Load() && op.Kind == errorfs.OpFileSyncData {
				return syscall.EIO
			}
			return nil
		})
		s := mustOpen(t, testDir, opts)
		before := model{{state: map[string]string{}}, {state: map[string]string{}}}
		for index := range uint64(count) {
			for id, size := range []int{10, 4000} {
				b := batchOf(index+1, 1, size)
				check(t, appendNow(s.Share(uint64(id)).Log, b))
				before[id].meta, before[id].entries = b.Meta, append(before[id].entries, b.Entries...)
			}
		}
		dying.Store(true)
		s.Share(1).Log.Trim(count - 1)
		_ = appendNow(s.Share(1).Log, disk.Batch{Meta: before[1].meta})
		before[1].trimmed = count - 1
		check(t, s.Close())

		var cuts []vfs.FS
		thinned, random := false, rand.New(rand.NewPCG(1, 1))
		opts.FS = spentFS{beforeEachWrite(files, func(op errorfs.Op) error {
			thinned = thinned || op.Kind == errorfs.OpRename && strings.HasSuffix(op.Path, "thinned")
			cuts = append(cuts, crashed(files, 0, nil), crashed(files, 50, random))
			return nil
		})}
		if MakeRoom(testDir, opts); !thinned {
			t.Fatal("no segment was thinned")
		}
		for _, cut := range append(cuts, crashed(files, 0, nil)) {
			after := Options{FS: cut, MarkerDir: filepath.Join(t.TempDir(), "markers")}
			check(t, reopen(after, nil, []step{{after: before}}, func(*Store) error { return nil }))
		}
	})
}

// compressingFS keeps every file in one block.
type compressingFS struct{ vfs.FS }

type compressed struct{ vfs.FileInfo }

func (compressed) Sys() any { return &syscall.Stat_t{Blocks: 1} }

func (c compressingFS) Stat(path string) (vfs.FileInfo, error) {
	info, err := c.FS.Stat(path)
	return compressed{info}, err
}

func TestAFullDiskThatCompressesKeepsALargeValueThatIsBeingMended(t *testing.T) {
	withSmallFiles(t, func(t *testing.T, opts Options) {
		s := mustOpen(t, testDir, opts)
		files := blob.Files{Disk: s.Share(1).Blobs, PieceBytes: blob.PieceBytes}
		data := bytes.Repeat([]byte("x"), 3*blob.PieceBytes+1)
		check(t, files.Put(blob.Blob{ID: blob.Identify(data), Data: data}))
		listed, err := files.Disk.List()
		check(t, err)
		var mended string
		for mended = range listed {
			check(t, files.Disk.Unseal(mended))
		}
		begun := strings.Repeat("ab", 32) + mended[64:]
		check(t, files.Disk.Write(begun, []disk.Part{{Data: data[:blob.PieceBytes]}, {Offset: len(data), Data: []byte{1, 2, 3, 4}}}))
		check(t, s.Close())

		opts.FS, opts.Scraps.Blob = spentFS{compressingFS{opts.FS}}, blob.Unfinished
		listed, err = mustOpen(t, testDir, opts).Share(1).Blobs.List()
		if _, kept := listed[mended]; err != nil || !kept || len(listed) != 1 {
			t.Errorf("of %s and one that was only begun, these are left: %v %v", mended, listed, err)
		}
	})
}

func TestAFileOfValuesThatIsCutToNothingIsDamage(t *testing.T) {
	withSmallFiles(t, func(t *testing.T, opts Options) {
		s := mustOpen(t, testDir, opts)
		fill(t, s, 1, 0, 4)
		check(t, errors.Join(s.state.Flush(), s.Close()))
		paths := filesUnder(opts.FS, testCurrent)
		check(t, writeFile(opts.FS, paths[slices.IndexFunc(paths, func(path string) bool { return strings.HasSuffix(path, ".blob") })], nil))
		if got := outcome(t, opts, s.Share(0).Lineage, nil, "an emptied file"); got != "set aside" {
			t.Errorf("an emptied file was %s", got)
		}
	})
}

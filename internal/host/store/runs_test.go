package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

// runOnce opens a store, saves something and closes it. It returns the verdict on the files.
func runOnce(t *testing.T, dir string, opts Options, vouch bool) disk.Storage {
	t.Helper()
	s := mustOpen(t, dir, opts)
	share := s.Share(0)
	if vouch {
		share.Vouched()
	}
	for range 3 {
		check(t, appendNow(share.Log, batchOf(1, 1, 1)))
	}
	check(t, s.Close())
	return share
}

// forEachUser gives a test the options of a first start, and of a later one by the same user or another.
func forEachUser(t *testing.T, test func(t *testing.T, first, later Options)) {
	for name, user := range map[string]string{"the same user": "1000", "another user": "1001"} {
		t.Run(name, func(t *testing.T) {
			prefix := filepath.Join(t.TempDir(), markerDirPrefix)
			test(t, Options{MarkerDir: prefix + "1000"}, Options{MarkerDir: prefix + user})
		})
	}
}

// journal/bugs/other-path-counts-as-reboot.md
func TestAnotherNameForAFolderIsNoReboot(t *testing.T) {
	forEachUser(t, func(t *testing.T, first, later Options) {
		for how, name := range map[string]func(string, string) error{"link": os.Symlink, "rename": os.Rename} {
			dir, other := filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "other")
			before := runOnce(t, dir, first, false)
			check(t, name(dir, other))
			if after := runOnce(t, other, later, false); after.Reboot != before.Reboot || after.Lineage != before.Lineage {
				t.Errorf("a %s casts doubt on the folder", how)
			}
		}
	})
}

// journal/bugs/old-folder-forks-body.md
func TestAVouchForACopyPutsItsOriginalInDoubt(t *testing.T) {
	forEachUser(t, func(t *testing.T, first, later Options) {
		original, copied := t.TempDir(), t.TempDir()
		sound := runOnce(t, original, first, false)
		check(t, os.CopyFS(copied, os.DirFS(original)))
		runOnce(t, copied, later, false)
		if runOnce(t, original, first, false).Lineage != sound.Lineage {
			t.Error("a copy that nobody vouched for casts doubt on its original")
		}
		heir := runOnce(t, copied, later, true)
		runOnce(t, copied, later, false)
		doubted := runOnce(t, original, first, false)
		if doubted.Lineage.Copied == sound.Lineage.Copied {
			t.Error("the original still counts after a vouch for its copy")
		}
		if runOnce(t, original, first, false).Lineage != doubted.Lineage || runOnce(t, copied, later, false).Lineage != heir.Lineage {
			t.Error("a restart changed a verdict")
		}
		runOnce(t, original, first, true)
		if runOnce(t, copied, later, false).Lineage.Copied == heir.Lineage.Copied {
			t.Error("the copy still counts after the owner has gone back to the original")
		}
	})
}

func TestASnapshotFromBeforeARenameIsBehind(t *testing.T) {
	forEachUser(t, func(t *testing.T, first, later Options) {
		files := vfs.NewCrashableMem()
		first.FS, later.FS = files, files
		sound := runOnce(t, "/data", first, false)
		first.FS = files.CrashClone(vfs.CrashCloneCfg{})
		check(t, files.Rename("/data", "/renamed"))
		runOnce(t, "/renamed", later, false)
		if runOnce(t, "/data", first, false).Lineage.Behind == sound.Lineage.Behind {
			t.Error("the snapshot passes for the newest files")
		}
	})
}

func TestOfTwoCopiesOnlyTheLastThatWasVouchedForCounts(t *testing.T) {
	original, first, second, opts := t.TempDir(), t.TempDir(), t.TempDir(), Options{MarkerDir: t.TempDir()}
	runOnce(t, original, opts, false)
	check(t, os.CopyFS(first, os.DirFS(original)))
	abandoned := runOnce(t, first, opts, true)
	check(t, os.CopyFS(second, os.DirFS(original)))
	runOnce(t, second, opts, false)
	heir := runOnce(t, second, opts, true)
	if runOnce(t, first, opts, false).Lineage.Copied == abandoned.Lineage.Copied {
		t.Error("the first copy still counts, though it lacks what the second has saved")
	}
	if runOnce(t, second, opts, false).Lineage != heir.Lineage {
		t.Error("the copy that the owner chose last is in doubt")
	}
}

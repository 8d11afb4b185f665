package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

// runOnce opens a store, saves something and closes it. It returns the verdict on the files.
func runOnce(t *testing.T, dir string, opts Options) disk.Storage {
	t.Helper()
	s := mustOpen(t, dir, opts)
	share := s.Share(0)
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
			before := runOnce(t, dir, first)
			check(t, name(dir, other))
			if after := runOnce(t, other, later); after.Reboot != before.Reboot || after.Lineage != before.Lineage {
				t.Errorf("a %s casts doubt on the folder", how)
			}
		}
	})
}

// journal/bugs/old-folder-forks-body.md
func TestACopyNeverPassesForItsOriginal(t *testing.T) {
	forEachUser(t, func(t *testing.T, first, later Options) {
		original, copied := t.TempDir(), t.TempDir()
		sound := runOnce(t, original, first)
		check(t, os.CopyFS(copied, os.DirFS(original)))
		for range 2 {
			if runOnce(t, copied, later).Lineage.SameFiles(sound.Lineage) {
				t.Error("the copy could be vouched for")
			}
			touchAfterACrash(t, copied, later)
		}
		if runOnce(t, original, first).Lineage != sound.Lineage {
			t.Error("a copy casts doubt on its original")
		}
	})
}

// touchAfterACrash gives the anchor a new mode, with neither a seal nor a marker to show that nothing else has changed.
func touchAfterACrash(t *testing.T, dir string, opts Options) {
	t.Helper()
	changeManifest(t, dir, func(m *manifest) { m.Seal = birth{} })
	check(t, os.RemoveAll(opts.MarkerDir))
	time.Sleep(20 * time.Millisecond) // Change times are coarse.
	check(t, os.Chmod(filepath.Join(dir, currentName, anchorName), 0o640))
}

func changeManifest(t *testing.T, dir string, change func(*manifest)) {
	t.Helper()
	m, err := readManifest(vfs.Default.Open, filepath.Join(dir, currentName))
	check(t, err)
	change(&m)
	check(t, m.write(vfs.Default, filepath.Join(dir, currentName)))
}

func TestOnlyFilesThatChangedInPlaceCanBeVouchedFor(t *testing.T) {
	dir, opts := t.TempDir(), Options{MarkerDir: t.TempDir()}
	sound := runOnce(t, dir, opts).Lineage
	touchAfterACrash(t, dir, opts)
	if touched := runOnce(t, dir, opts).Lineage; touched == sound || !touched.SameFiles(sound) {
		t.Errorf("a new mode has taken the lineage from %x to %x", sound, touched)
	}

	changeManifest(t, dir, func(m *manifest) { m.Born.Time++ })
	touchAfterACrash(t, dir, opts)
	if runOnce(t, dir, opts).Lineage.SameFiles(sound) {
		t.Error("another file with the anchor's inode number could be vouched for")
	}
}

func TestASnapshotFromBeforeARenameIsBehind(t *testing.T) {
	forEachUser(t, func(t *testing.T, first, later Options) {
		files := vfs.NewCrashableMem()
		first.FS, later.FS = files, files
		sound := runOnce(t, "/data", first)
		first.FS = files.CrashClone(vfs.CrashCloneCfg{})
		check(t, files.Rename("/data", "/renamed"))
		runOnce(t, "/renamed", later)
		if runOnce(t, "/data", first).Lineage.Behind == sound.Lineage.Behind {
			t.Error("the snapshot passes for the newest files")
		}
	})
}

package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// A rename stands in for a mount: either makes the path lead to another folder under an open store.
func TestAStoreNeverTouchesAnotherThatHasTakenItsPath(t *testing.T) {
	for name, end := range map[string]func(*Store){
		"a clean stop":  func(s *Store) { _ = s.Close() },
		"setting aside": func(s *Store) { _, _ = s.SetAside() },
		"a drop":        func(s *Store) { _ = s.Drop(1); _ = s.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			root, opts := t.TempDir(), Options{MarkerDir: t.TempDir()}
			dir, drive := filepath.Join(root, "data"), filepath.Join(root, "drive")
			sound := mustOpen(t, dir, opts)
			check(t, appendNow(sound.Share(1).Log, batchOf(1, 2, 10)))
			check(t, sound.Share(1).Blobs.Write("large", nil))
			check(t, errors.Join(sound.Close(), os.Rename(dir, drive)))

			bare := mustOpen(t, dir, opts)
			check(t, errors.Join(os.Rename(dir, filepath.Join(root, "covered")), os.Rename(drive, dir)))
			end(bare)

			share := mustOpen(t, dir, opts).Share(1)
			_, entries, err := share.Log.Load()
			check(t, err)
			if blobs, err := share.Blobs.List(); err != nil || len(entries) != 2 || len(blobs) != 1 {
				t.Errorf("the sound store has %d entries and %d blobs left: %v", len(entries), len(blobs), err)
			}
		})
	}
}

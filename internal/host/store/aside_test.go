package store

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/one-flip-hides-every-home.md.
func TestASoundShareCanBeReadFromFilesThatWereSetAside(t *testing.T) {
	const spoilt, sound = 1, 2
	theirs, ours := batchOf(1, 20, 5000), batchOf(1, 10, 3000)
	for name, c := range map[string]struct {
		damage func(*testing.T, vfs.FS)
		left   int
	}{
		"an entry": {func(t *testing.T, files vfs.FS) { flipEntry(t, files, theirs.Entries[10].Data) }, 10},
		"a frame":  {func(t *testing.T, files vfs.FS) { flipEntry(t, files, theirs.Meta) }, 0},
		"a journal": {func(t *testing.T, files vfs.FS) {
			for _, path := range filesUnder(files, testCurrent+"/"+stateName) {
				if at := strings.Index(string(readWhole(t, files, path)), "their value"); at >= 0 && strings.HasSuffix(path, ".log") {
					file, err := files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
					check(t, err)
					_, err = file.WriteAt([]byte("T"), int64(at))
					check(t, errors.Join(err, file.Close()))
				}
			}
		}, 20},
	} {
		t.Run(name, func(t *testing.T) {
			withSmallFiles(t, func(t *testing.T, opts Options) {
				s := mustOpen(t, testDir, opts)
				check(t, s.Share(sound).State.Write([]disk.Change{{Key: []byte("key"), Value: []byte("our value")}}))
				check(t, s.Close())
				s = mustOpen(t, testDir, opts)
				check(t, s.Share(spoilt).State.Write([]disk.Change{{Key: []byte("key"), Value: []byte("their value")}}))
				check(t, appendNow(s.Share(spoilt).Log, theirs))
				check(t, appendNow(s.Share(sound).Log, ours))
				check(t, s.Close())
				c.damage(t, opts.FS)
				check(t, mustOpen(t, testDir, opts).Close())
				names, err := Asides(testDir, opts)
				if check(t, err); len(names) != 1 {
					t.Fatalf("%v were set aside", names)
				}
				for id, want := range map[uint64][]disk.Entry{sound: ours.Entries, spoilt: theirs.Entries[:c.left]} {
					share, done, err := ReadAside(testDir, names[0], id, opts)
					if check(t, err); share == nil && len(want) == 0 {
						continue
					}
					_, extents, err := share.Log.Load()
					check(t, err)
					entries, err := share.Log.Entries(1, 1+uint64(len(extents)), 1<<20)
					if check(t, err); !slices.EqualFunc(entries, want, sameEntry) {
						t.Errorf("share %d has %d entries", id, len(entries))
					}
					if value, err := share.State.Get([]byte("key")); id == sound && string(value) != "our value" {
						t.Errorf("the sound share's key has %q, with %v", value, err)
					}
					done()
				}
			})
		})
	}
}

func TestAShareCanBeReadFromFilesWhoseSharedListIsDamaged(t *testing.T) {
	if known.Bug(t, "the share cannot be read") {
		return
	}
	withSmallFiles(t, func(t *testing.T, opts Options) {
		s := mustOpen(t, testDir, opts)
		check(t, s.Share(1).State.Write([]disk.Change{{Key: []byte("key"), Value: []byte("value")}}))
		check(t, errors.Join(appendNow(s.Share(1).Log, batchOf(1, 1, 10)), s.Close()))
		check(t, mustOpen(t, testDir, opts).Close())
		for _, path := range filesUnder(opts.FS, testCurrent+"/"+stateName) {
			if strings.Contains(path, "/MANIFEST-") {
				file, err := opts.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
				check(t, err)
				_, err = file.WriteAt([]byte{^readWhole(t, opts.FS, path)[20]}, 20)
				check(t, errors.Join(err, file.Close()))
			}
		}
		check(t, mustOpen(t, testDir, opts).Close())
		names, err := Asides(testDir, opts)
		check(t, err)
		share, done, err := ReadAside(testDir, names[0], 1, opts)
		var value []byte
		if err == nil {
			defer done()
			value, err = share.State.Get([]byte("key"))
		}
		if string(value) != "value" {
			t.Errorf("the share cannot be read: %v", err)
		}
	})
}

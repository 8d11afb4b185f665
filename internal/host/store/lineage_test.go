package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// Each case does something to a stopped store's folder, which has an older copy beside it.
func TestWhatAStartMakesOfItsFiles(t *testing.T) {
	testkit.Long(t)
	type folders struct{ data, older, markers string }
	eachFile := func(dir string, do func(path string) error) error {
		return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			return do(path)
		})
	}
	type deed func(folders) error
	reboot := func(f folders) error { return os.RemoveAll(f.markers) }
	chown := func(f folders) error {
		return eachFile(f.data, func(path string) error { return os.Chown(path, os.Getuid(), os.Getgid()) })
	}
	// restore leaves exactly the older files, and each that is there keeps its inode.
	restore := func(skip string) deed {
		return func(f folders) error {
			return errors.Join(eachFile(f.data, func(path string) error {
				if _, err := os.Stat(f.older + path[len(f.data):]); err != nil {
					return os.Remove(path)
				}
				return nil
			}), eachFile(f.older, func(path string) error {
				contents, err := os.ReadFile(path)
				if err != nil || filepath.Base(path) == skip {
					return err
				}
				return os.WriteFile(f.data+path[len(f.older):], contents, 0o600)
			}))
		}
	}
	markerFromAnotherBoot := func(f folders) error {
		return eachFile(f.markers, func(path string) error {
			if filepath.Dir(path) != f.markers { // a note, and no marker
				return nil
			}
			contents, err := os.ReadFile(path)
			contents[markerCounts-1]++
			return errors.Join(err, os.WriteFile(path, contents, 0o600))
		})
	}
	for name, c := range map[string]struct {
		deeds             []deed
		crashes, logsOut  bool
		rebooted, suspect bool
	}{
		"a restart":                       {},
		"a crash":                         {crashes: true},
		"a restart after a logout":        {logsOut: true},
		"a reboot":                        {deeds: []deed{reboot}, rebooted: true},
		"a marker that outlasts a reboot": {deeds: []deed{markerFromAnotherBoot}, rebooted: true},
		"chown":                           {deeds: []deed{chown}},
		"chown after a crash":             {deeds: []deed{chown}, crashes: true},
		"chown and a reboot":              {deeds: []deed{chown, reboot}, rebooted: true},
		"chown after a power cut":         {deeds: []deed{chown, reboot}, crashes: true, rebooted: true, suspect: true},
		"written over":                    {deeds: []deed{restore(""), reboot}, rebooted: true, suspect: true},
		"written over after a power cut":  {deeds: []deed{restore(""), reboot}, crashes: true, rebooted: true, suspect: true},
		"written over but for the anchor": {deeds: []deed{restore(anchorName), reboot}, rebooted: true, suspect: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := folders{t.TempDir(), t.TempDir(), t.TempDir()}
			run := func() *Store {
				time.Sleep(10 * time.Millisecond) // a tick of the clock that stamps files
				s := mustOpen(t, f.data, Options{MarkerDir: f.markers})
				check(t, appendNow(s.Share(0).Log, batchOf(1, 1, 1)))
				return s
			}
			check(t, run().Close())
			if found, _ := readManifest(Options{}.withDefaults().FS.Open, filepath.Join(f.data, currentName)); found.Seal == (birth{}) {
				t.Skip("this filesystem keeps no birth times")
			}
			check(t, os.CopyFS(f.older, os.DirFS(f.data)))
			last := run()
			if c.logsOut {
				check(t, reboot(f))
			}
			if c.crashes {
				last.fs.fuse.blow(errors.New("killed"))
			}
			check(t, last.Close())
			for _, do := range c.deeds {
				check(t, do(f))
			}
			next := run()
			before, after := last.Share(0), next.Share(0)
			if rebooted, suspect := after.Reboot != before.Reboot, after.Lineage != before.Lineage; rebooted != c.rebooted || suspect != c.suspect {
				t.Errorf("rebooted is %v, and suspect %v: %q", rebooted, suspect, next.Notice())
			}
			check(t, next.Close())
			if again := run().Share(0); again.Reboot != after.Reboot || again.Lineage != after.Lineage {
				t.Error("the next restart changed the verdict")
			}
		})
	}
}

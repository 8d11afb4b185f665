package store

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hearthnet/bodyline/internal/host/hardware"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAnImageBesideItsOriginalIsACopy(t *testing.T) {
	testkit.Long(t)
	first := hardware.Mount{Boot: "one", Volume: "8:1", Attachment: "3"}
	beside := hardware.Mount{Boot: "one", Volume: "7:0", Attachment: "9"}
	for name, c := range map[string]struct {
		mount                       hardware.Mount
		sameMarker, running, copied bool
		// attached is what now has the first volume's number, if that has changed.
		attached string
	}{
		"in a second container":            {mount: beside, running: true, copied: true},
		"with its original stopped":        {mount: beside, copied: true},
		"sharing its original's marker":    {mount: beside, sameMarker: true, running: true, copied: true},
		"in a container without /sys":      {mount: hardware.Mount{Boot: "one", Volume: "7:0"}, attached: " ", running: true, copied: true},
		"but not a restarted container":    {mount: first},
		"nor a disk renumbered by a boot":  {mount: hardware.Mount{Boot: "two", Volume: "7:0"}},
		"nor a disk plugged in again":      {mount: beside, sameMarker: true},
		"nor a container's disk, moved on": {mount: beside, attached: " "},
		"nor one whose number was taken":   {mount: beside, attached: "8"},
		"nor where nothing can be read":    {},
	} {
		t.Run(name, func(t *testing.T) {
			files := vfs.NewCrashableMem()
			opts := Options{FS: files, MarkerDir: t.TempDir(), MachineDir: t.TempDir(), mountOf: func(_, _ string) hardware.Mount { return first }}
			original := mustOpen(t, testDir, opts)
			original.marker.advance(stamp{Log: 1})
			if !c.running {
				check(t, original.Close())
			}
			opts.FS, opts.mountOf = files.CrashClone(vfs.CrashCloneCfg{}), func(_, _ string) hardware.Mount { return c.mount }
			device := filepath.Join(opts.MachineDir, "dev/block", first.Volume)
			check(t, os.MkdirAll(device, 0o700))
			check(t, os.WriteFile(filepath.Join(device, "diskseq"), []byte(cmp.Or(c.attached, first.Attachment)), 0o600))
			if !c.sameMarker {
				opts.MarkerDir = t.TempDir()
			}
			image := mustOpen(t, testDir, opts)
			if copied := image.manifest.Lineage.Copied != original.manifest.Lineage.Copied; copied != c.copied {
				t.Errorf("copied is %v; the notices are %q", copied, image.notices)
			}
		})
	}
}

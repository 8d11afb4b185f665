package store

import (
	"testing"
	"time"
)

// journal/bugs/restart-passes-for-reboot.md
func TestAMarkerThatOutlivesItsProcessForAMomentMeansNoReboot(t *testing.T) {
	dir, opts := t.TempDir(), Options{MarkerDir: t.TempDir()}
	first := mustOpen(t, dir, opts)
	check(t, first.Close())
	lingering, err := openMarker(opts.MarkerDir, first.dir, first.stamp().Store)
	check(t, err)
	time.AfterFunc(200*time.Millisecond, lingering.close)

	second := mustOpen(t, dir, opts)
	defer second.Close()
	if second.manifest.Reboot != first.manifest.Reboot {
		t.Error("the restart counts as a reboot")
	}
}

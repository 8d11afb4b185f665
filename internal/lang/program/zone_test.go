package program

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
)

// Go reads $ZONEINFO once, so the test runs in a process that starts with it.
func TestAZoneIsNotTakenFromTheHost(t *testing.T) {
	const inner = "ZONE_TEST_INNER"
	if os.Getenv(inner) == "" {
		dir := t.TempDir()
		sixHoursEast := "TZif" + string(make([]byte, 32)) + "\x00\x00\x00\x01\x00\x00\x00\x04" + "\x00\x00\x54\x60\x00\x00" + "+06\x00"
		if err := os.WriteFile(filepath.Join(dir, "Iceland"), []byte(sixHoursEast), 0o600); err != nil {
			t.Fatal(err)
		}
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), inner+"=1", "ZONEINFO="+dir)
		if output, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%s", output)
		}
		return
	}
	body, source, err := Parse("p.hcl", []byte(`zone = "Iceland"`))
	if err != nil {
		t.Fatal(err)
	}
	o := &outline{source: source, kinds: &component.Registry{}}
	if o.read(body); time.Unix(1_800_000_000, 0).In(o.zone).Format("-07") != "+00" {
		t.Errorf("the time in Iceland is %v", time.Unix(1_800_000_000, 0).In(o.zone))
	}
}

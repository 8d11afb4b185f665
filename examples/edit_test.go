package examples

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/trial"
)

func TestARoomThatIsAddedLaterLights(t *testing.T) {
	source, err := os.ReadFile("motion-light/program.hcl")
	testkit.Must(t, err)
	dir := t.TempDir()
	for name, text := range map[string]string{"before.hcl": string(source), "after.hcl": string(source) + `room "attic" {}`, "after.test.hcl": `
		case "attic" {
			program = "before.hcl"
			send "hall.occupied" { payload = jsonencode({ occupancy = true }) }
			expect "hall.lamp" { payload = jsonencode({ state = "ON" }) }
			deploy {}
			send "attic.occupied" { payload = jsonencode({ occupancy = true }) }
			expect "attic.lamp" { payload = jsonencode({ state = "ON" }) }
			expect "hall.lamp" { values = [] }
		}`} {
		testkit.Must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	if results, err := trial.RunFile(filepath.Join(dir, "after.hcl"), kinds.Builtin()); err != nil || !results[0].Passed {
		t.Fatal(results, err)
	}
}

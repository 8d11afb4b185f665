package hardware

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestOnlyAMachineThatSuspendsOnItsOwnBatteryIsPortable(t *testing.T) {
	const suspends = "freeze mem disk\n"
	for name, machine := range map[string]struct {
		states, kind, scope, present string
		portable                     bool
	}{
		"laptop":                {suspends, "Battery\n", "", "1\n", true},
		"laptop with empty bay": {suspends, "Battery\n", "", "0\n", false},
		"server on a UPS":       {suspends, "UPS\n", "", "1\n", false},
		"desktop with a mouse":  {suspends, "Battery\n", "Device\n", "1\n", false},
		"board on a battery":    {"freeze\n", "Battery\n", "System\n", "1\n", false},
	} {
		dir := t.TempDir()
		for file, content := range map[string]string{
			"power/state": machine.states, "class/power_supply/AC/type": "Mains\n", "class/power_supply/B/type": machine.kind,
			"class/power_supply/B/scope": machine.scope, "class/power_supply/B/present": machine.present,
		} {
			testkit.Must(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, file)), 0o700))
			testkit.Must(t, os.WriteFile(filepath.Join(dir, file), []byte(content), 0o600))
		}
		if Portable(dir) != machine.portable {
			t.Errorf("%s: portable is %v", name, !machine.portable)
		}
	}
}

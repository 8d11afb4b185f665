package harness

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
)

// LabDevice is a device whose clock and disk the test controls. Its clock starts at offset.
func LabDevice(t *testing.T, name string, offset time.Duration) *Device {
	path := filepath.Join(t.TempDir(), "conditions.json")
	d := NewDevice(t, name, "env", "BODYLINE_CONDITIONS="+path)
	Must(t, os.Symlink(lab.ConditionsFile(d.Dir), path))
	d.Conditions = map[string]any{}
	d.Impose("clock_offset", offset.String())
	return d
}

func (d *Device) Impose(condition string, value any) {
	d.Conditions[condition] = value
	Must(d.T, lab.WriteConditions(d.Dir, d.Conditions))
	if d.Host != nil && !d.Host.HasEnded() {
		Must(d.T, d.Host.Cmd.Process.Signal(syscall.SIGUSR1))
	}
}

// OnBoard has the device find this serial number at its next start, or none if it is empty.
func (d *Device) OnBoard(serial string) *Device {
	sys := d.T.TempDir()
	if tree := filepath.Join(sys, "firmware/devicetree/base"); serial != "" {
		Must(d.T, os.MkdirAll(tree, 0o700))
		Must(d.T, os.WriteFile(filepath.Join(tree, "serial-number"), []byte(serial), 0o600))
	}
	d.Impose("machine_dir", sys)
	d.Impose("marker_dir", d.T.TempDir())
	return d
}

// Mains is a device that has no battery, whatever the test runs on.
func Mains(t *testing.T, name string) *Device { return LabDevice(t, name, 0).OnBoard("") }

// Portable is a device that has a battery, and can suspend.
func Portable(t *testing.T, name string) *Device { return Mains(t, name).WithBattery() }

func (d *Device) WithBattery() *Device {
	t := d.T
	d.battery = true
	for file, content := range map[string]string{"power/state": "freeze mem\n", "class/power_supply/BAT0/type": "Battery\n"} {
		path := filepath.Join(d.Conditions["machine_dir"].(string), file)
		Must(t, os.MkdirAll(filepath.Dir(path), 0o700))
		Must(t, os.WriteFile(path, []byte(content), 0o600))
	}
	return d
}

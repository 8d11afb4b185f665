package harness

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline"
)

// Mains is a device that has no battery, whatever the test runs on.
func Mains(t *testing.T, name string) *Device { return LabDevice(t, name, 0).OnBoard("") }

// Portable is a device that has a battery, and can suspend.
func Portable(t *testing.T, name string) *Device { return Mains(t, name).WithBattery() }

func (d *Device) WithBattery() *Device {
	t := d.T
	for file, content := range map[string]string{"power/state": "freeze mem\n", "class/power_supply/BAT0/type": "Battery\n"} {
		path := filepath.Join(d.Conditions["machine_dir"].(string), file)
		Must(t, os.MkdirAll(filepath.Dir(path), 0o700))
		Must(t, os.WriteFile(path, []byte(content), 0o600))
	}
	return d
}

// ShutDown stops a host with the news that its machine is shutting down.
func (d *Device) ShutDown() {
	d.Signal(syscall.SIGUSR2)
	if status := d.Host.Wait(); status != 0 {
		d.T.Fatalf("%s ended with status %d", d.Name, status)
	}
}

func WaitsFor(name string) func(bodyline.Status) bool {
	return func(s bodyline.Status) bool { return !s.Majority && strings.Contains(s.Reason, "waits for "+name) }
}

func LedBy(names ...string) func(bodyline.Status) bool {
	return func(s bodyline.Status) bool { return s.Majority && s.Settled && slices.Contains(names, s.Leader) }
}

// Nightfall returns a home that has saved the numbers 1 to 3, and whose laptop has then gone.
func Nightfall(t *testing.T) (server, pi, laptop *Device) {
	t.Parallel()
	server = Mains(t, "server").Found("storage,sensor,display")
	pi = Mains(t, "pi").Join(server, "storage,sensor,display")
	laptop = Portable(t, "laptop").Join(server, "storage,sensor,display")
	server.Do("deploy", Sums)
	pi.HeldBy("server", "pi", "laptop")
	SendNumbers(t, server.Dir, 1, 3)
	laptop.Host.Stop()
	pi.Await("the night", func(s bodyline.Status) bool { return s.Settled && !s.Members[2].Up })
	return server, pi, laptop
}

package harness

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline"
)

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

// Outlive kills another device, and waits for a plan without it.
func (d *Device) Outlive(other *Device) {
	before := d.Await("a settled Body", Settled).Epoch
	other.Kill()
	d.Await("a plan without it", func(s bodyline.Status) bool { return s.Majority && s.Epoch > before })
}

// TakeImage stands for an image of a host's whole disk, which keeps the identity of every file. The store looks only at that
// of its anchor, which never changes, and of its manifest, which is replaced and not rewritten. Restoring kills the host.
func (d *Device) TakeImage() (restore func()) {
	store, image := filepath.Join(d.Dir, "data", "current"), d.T.TempDir()
	Must(d.T, os.CopyFS(filepath.Join(image, "files"), os.DirFS(store)))
	Must(d.T, os.Link(filepath.Join(store, "manifest"), filepath.Join(image, "manifest")))
	return func() {
		d.Kill()
		for _, name := range []string{"anchor", "manifest"} {
			Must(d.T, os.Remove(filepath.Join(image, "files", name)))
		}
		present, err := os.ReadDir(store)
		Must(d.T, err)
		for _, entry := range present {
			if entry.Name() != "anchor" {
				Must(d.T, os.RemoveAll(filepath.Join(store, entry.Name())))
			}
		}
		Must(d.T, os.CopyFS(store, os.DirFS(filepath.Join(image, "files"))))
		Must(d.T, os.Rename(filepath.Join(image, "manifest"), filepath.Join(store, "manifest")))
	}
}

// ChangeMode gives the files of a host that was killed a new mode, and reboots its machine. Its next start cannot tell that from a restore.
func (d *Device) ChangeMode() *Device {
	Must(d.T, os.Chmod(filepath.Join(d.Dir, "data", "current", "anchor"), 0o640))
	return d.OnBoard("")
}

// HoldersWithSums returns a Body that has saved the numbers 1 to 3.
func HoldersWithSums(t *testing.T) (a, b, c *Device) {
	t.Parallel()
	return SumsOnThree(t)
}

func SumsOnThree(t *testing.T) (a, b, c *Device) {
	a = LabDevice(t, "a", 0).OnBoard("").Found("storage,sensor,display")
	b = LabDevice(t, "b", 0).OnBoard("").Join(a, "storage")
	c = LabDevice(t, "c", 0).OnBoard("").Join(a, "storage")
	a.Do("deploy", Sums)
	for _, d := range []*Device{a, b, c} {
		d.Await("three holders", func(s bodyline.Status) bool { return s.Settled && len(s.Holders) == 3 })
	}
	SendNumbers(t, a.Dir, 1, 3)
	return a, b, c
}

// KillTogether leaves no majority to see the others go.
func KillTogether(devices ...*Device) {
	for _, d := range devices {
		Must(d.T, d.Host.Cmd.Process.Signal(syscall.SIGSTOP))
	}
	for _, d := range devices {
		d.Kill()
	}
}

// Reboot starts a stopped device with nothing in its machine's memory.
func (d *Device) Reboot() *Device { return d.OnBoard("").Run() }

func HasMajority(s bodyline.Status) bool { return s.Majority }

const PassOnText = "input \"in\" { type = string }\noutput \"out\" { from = in }\n"

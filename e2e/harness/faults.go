package harness

import (
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/hearthnet/bodyline"
)

func (d *Device) Signal(signal syscall.Signal) { Must(d.T, d.Host.Cmd.Process.Signal(signal)) }

func (d *Device) Kill() {
	Must(d.T, d.Host.Cmd.Process.Kill())
	d.Host.Wait()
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

// Outlive kills another device, and waits for a plan without it.
func (d *Device) Outlive(other *Device) {
	before := d.Await("a settled Body", Settled).Epoch
	other.Kill()
	d.Await("a plan without it", func(s bodyline.Status) bool { return s.Majority && s.Epoch > before })
}

// Freeze returns once the host's process has stopped. It goes on when the test ends.
func (d *Device) Freeze() {
	d.Signal(syscall.SIGSTOP)
	frozen := d.Host.Cmd.Process
	d.T.Cleanup(func() { _ = frozen.Signal(syscall.SIGCONT) }) // It may have been killed since.
	_, err := syscall.Wait4(d.Host.Cmd.Process.Pid, nil, syscall.WUNTRACED, nil)
	Must(d.T, err)
}

// ShutDown stops a host with the news that its machine is shutting down.
func (d *Device) ShutDown() {
	d.Signal(syscall.SIGUSR2)
	if status := d.Host.Wait(); status != 0 {
		d.T.Fatalf("%s ended with status %d", d.Name, status)
	}
}

// Reboot starts a stopped device with nothing in its machine's memory.
func (d *Device) Reboot() *Device { return d.OnBoard("").Run() }

// DownUntil kills every device, and restarts them with their calendars at offset. That is the one
// way to make time pass without waiting, since a calendar that merely jumps fires no timer.
func DownUntil(offset time.Duration, devices ...*Device) {
	for _, d := range devices {
		d.Kill()
		d.Impose("clock_offset", offset.String())
	}
	for _, d := range devices {
		d.Run()
	}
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

// TakeImageWithIdentity is TakeImage for the host's identity folder too.
func (d *Device) TakeImageWithIdentity() (restore func()) {
	restoreData, identity, image := d.TakeImage(), filepath.Join(d.Dir, "identity"), filepath.Join(d.T.TempDir(), "identity")
	Must(d.T, os.CopyFS(image, os.DirFS(identity)))
	return func() {
		restoreData()
		Must(d.T, os.RemoveAll(identity))
		Must(d.T, os.Rename(image, identity))
	}
}

// ChangeMode gives the files of a host that was killed a new mode, and reboots its machine. Its next start cannot tell that from a restore.
func (d *Device) ChangeMode() *Device {
	Must(d.T, os.Chmod(filepath.Join(d.Dir, "data", "current", "anchor"), 0o640))
	return d.OnBoard("")
}

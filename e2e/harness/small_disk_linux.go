package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// Cramped returns a device whose folder is alone on a small disk, which only its own commands see.
func Cramped(t *testing.T, name string, mib int, options ...string) *Device {
	t.Helper()
	disk := t.TempDir()
	keeper := exec.Command("sh", "-c", `mount -t tmpfs -o "$1" small "$2" && echo mounted && exec cat`, "sh", strings.Join(append(options, fmt.Sprintf("size=%dm", mib)), ","), disk)
	keeper.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	stdin, err := keeper.StdinPipe()
	Must(t, err)
	stdout, err := keeper.StdoutPipe()
	Must(t, err)
	if err := keeper.Start(); err != nil {
		t.Skipf("no right to make a mount namespace; run as root, or under `unshare -r`: %v", err)
	}
	t.Cleanup(func() {
		stdin.Close()
		Must(t, keeper.Wait())
	})
	_, err = stdout.Read(make([]byte, 16))
	Must(t, err)
	d := NewDevice(t, name, "nsenter", "--mount", "--target", fmt.Sprint(keeper.Process.Pid))
	launcher, _ := Launchers.Load(d.Dir)
	d.Dir, d.SmallDisk = filepath.Join(disk, name), fmt.Sprintf("/proc/%d/root%s", keeper.Process.Pid, disk)
	Launchers.Store(d.Dir, launcher)
	return d
}

// WithTenant returns a device with a small disk, on which a Body of its own has saved a value, and the check that it still gives that.
func WithTenant(t *testing.T, mib int) (d *Device, unharmed func()) {
	if t.Parallel(); testkit.Raced {
		t.Skip("the full run has it")
	}
	d = Cramped(t, "small", mib).Found("storage")
	tenant := d.Await("a Body", Settled).Body
	d.Deploy(RelayProgram)
	d.Send("in", `"precious"`)
	return d, func() {
		t.Helper()
		d.Host.Stop()
		Expect(t, 0, "precious", "", "recv", "out", "--count", "1", "--body", tenant, "--dir", d.Run().Dir)
	}
}

// LeaveFree fills a device's small disk with something else.
func (d *Device) LeaveFree(bytes int) {
	var room syscall.Statfs_t
	Must(d.T, syscall.Statfs(d.SmallDisk, &room))
	photos, err := os.OpenFile(filepath.Join(d.SmallDisk, "photos"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	Must(d.T, err)
	defer photos.Close()
	_, err = photos.Write(make([]byte, max(int(room.Bavail)*int(room.Bsize)-bytes, 0)))
	Must(d.T, err)
}

package file_test

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

func TestALineThatFillsTheDiskIsTakenBackAndWaits(t *testing.T) {
	// The limit that stands in for the disk holds for a whole process.
	if os.Getenv("BODYLINE_TEST_FULL") == "" {
		alone := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
		alone.Env = append(os.Environ(), "BODYLINE_TEST_FULL=1")
		if output, err := alone.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	r := rig.New(t, `file "it" { ; from = in ; path = "out" ; line = value ; }`)
	var roomy unix.Rlimit
	must(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &roomy))
	must(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 6, Max: roomy.Max}))
	_ = r.Expect("217", "done")
	_ = r.Expect("218", "not done")
	rig.Equal(t, r.Lines("out"), "217")
	must(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &roomy))
	must(t, r.CarryOut())
	rig.Equal(t, r.Lines("out"), "217", "218")
}

func TestAHostWithdrawsAFileWhileItsDiskIsFull(t *testing.T) {
	if os.Getenv("BODYLINE_TEST_FULL") == "" {
		alone := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
		alone.Env = append(os.Environ(), "BODYLINE_TEST_FULL=1")
		alone.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
		if output, err := alone.CombinedOutput(); alone.Process == nil {
			t.Skipf("no right to make a mount namespace; run as root, or under `unshare -r`: %v", err)
		} else if err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	for _, mode := range []string{"append", "replace"} {
		const block = `file "it" { ; from = in ; path = "out" ; line = value ; mode = %q ; }`
		r, filler := rig.New(t, block, mode), make([]byte, 768<<10)
		must(t, unix.Mount("small", r.Folder, "tmpfs", 0, "size=1m"))
		t.Cleanup(func() { must(t, unix.Unmount(r.Folder, 0)) })
		must(t, os.WriteFile(filepath.Join(r.Folder, "filler"), filler, 0o600))
		must(t, r.Probe())
		line := strings.Repeat("x", 512<<10)
		_ = r.Expect(line, "not done")
		rig.Mentions(t, r.Edited(block, mode).Probe(), "is full")
		must(t, os.Remove(filepath.Join(r.Folder, "filler")))
		must(t, r.Probe())
		must(t, r.CarryOut())
		rig.Equal(t, r.Lines("out"), line)
	}
}

func TestASerialPortGetsBytesAsTheyAre(t *testing.T) {
	t.Parallel()
	port := testkit.NewPort(t)
	before := *port.Settings()
	must(t, rig.New(t, `file "it" { ; from = in ; path = %q ; line = bytes(value) ; }`, port.Path).Act("\x01\n\x02"))
	frame := make([]byte, 3)
	_, err := io.ReadFull(port, frame)
	if err != nil || string(frame) != "\x01\n\x02" || *port.Settings() != before {
		t.Fatalf("the device got %q, %v, or the port's settings have changed", frame, err)
	}
}

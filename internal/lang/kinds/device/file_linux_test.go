package device_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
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
	r := newRig(t, `file "it" { ; from = in ; path = "out" ; line = value ; }`)
	var roomy unix.Rlimit
	must(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &roomy))
	must(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 6, Max: roomy.Max}))
	_ = r.expect("217", "done")
	_ = r.expect("218", "not done")
	equal(t, r.lines("out"), "217")
	must(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &roomy))
	must(t, r.carryOut())
	equal(t, r.lines("out"), "217", "218")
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
		r, filler := newRig(t, block, mode), make([]byte, 768<<10)
		must(t, unix.Mount("small", r.folder, "tmpfs", 0, "size=1m"))
		t.Cleanup(func() { must(t, unix.Unmount(r.folder, 0)) })
		must(t, os.WriteFile(filepath.Join(r.folder, "filler"), filler, 0o600))
		must(t, r.probe())
		line := strings.Repeat("x", 512<<10)
		_ = r.expect(line, "not done")
		mentions(t, r.edited(block, mode).probe(), "is full")
		must(t, os.Remove(filepath.Join(r.folder, "filler")))
		must(t, r.probe())
		must(t, r.carryOut())
		equal(t, r.lines("out"), line)
	}
}

package device_test

import (
	"os"
	"os/exec"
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

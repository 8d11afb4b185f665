package testkit

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
)

// nobody is the user and the group that own no files.
const nobody = 65534

// AsOrdinaryUser runs a top-level test again as the user nobody, if this process is root's, and then reports true.
// A host that is root refuses to confine commands.
func AsOrdinaryUser(t *testing.T) (done bool) {
	if t.Helper(); os.Geteuid() != 0 {
		return false
	}
	// The test's program may lie in a folder that only root can enter.
	test := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.run=^"+t.Name()+"$")
	test.Dir, test.Env = "/", append(os.Environ(), "TMPDIR=/tmp", "HOME=/nonexistent")
	test.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	if output, err := test.CombinedOutput(); err != nil {
		t.Errorf("as an ordinary user: %v\n%s", err, output)
	}
	return true
}

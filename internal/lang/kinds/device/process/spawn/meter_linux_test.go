package spawn

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAConfinedCommandCannotLeaveItsBounds(t *testing.T) {
	if cannotConfineHere(t) {
		return
	}
	for _, text := range []string{
		fmt.Sprintf(`[ $(nproc) = %d ]`, max(runtime.NumCPU()/4, 1)),
		`! taskset -p ffffffff $$`,
		`[ $(nice) -ge 10 ]`,
		`grep -q 'processes  *512  *512' /proc/self/limits`,
		`head -c 8M /dev/zero >$HOME/a && ! head -c 9M /dev/zero >$HOME/b`,
		`! unshare --user true`,
	} {
		if c, out := script(text); !succeeds(t, c, &Confinement{Read: SystemFolders}) {
			t.Errorf("%s failed, and printed %s", text, out)
		}
	}
}

func TestTheJobsAndTemporaryFilesOfOneBodyShareItsMemory(t *testing.T) {
	testkit.Long(t)
	if cannotConfineHere(t) {
		return
	}
	leave := func(body, text string) *wardenTether {
		c, _ := script(text + `; sleep 20 >/dev/null 2>&1 &`)
		c.Confinement = &Confinement{Read: SystemFolders, Body: body, MemoryBytes: 128 << 20}
		p, err := Start(c)
		must(t, err)
		<-p.Exited
		p.Release()
		p.Stdout.Detach()
		p.Stderr.Detach()
		t.Cleanup(p.tether.kill)
		return p.tether.(*wardenTether)
	}
	neighbour, largest := leave("other", `head -c 62M /dev/zero >$HOME/a`), leave("one", `head -c 60M /dev/zero >$HOME/a`)
	second, third := leave("one", `head -c 36M /dev/zero >$HOME/a`), leave("one", `head -c 36M /dev/zero >$HOME/a`)
	if <-largest.gone; largest.overrun.Load() == nil || neighbour.hasGone() || second.hasGone() || third.hasGone() {
		t.Error("want the largest job of the Body that passed its share to be stopped, and no other")
	}
}

// inOwnNamespaces runs a test again with a table of mounts of its own, and then reports true.
func inOwnNamespaces(t *testing.T) bool {
	const mark = "BODYLINE_TEST_OWN_MOUNTS"
	if os.Getenv(mark) != "" {
		return false
	} else if cannotConfineHere(t) {
		return true
	}
	test := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.run=^"+t.Name()+"$")
	test.Env, test.SysProcAttr = append(os.Environ(), mark+"=1"), &syscall.SysProcAttr{
		Cloneflags: unix.CLONE_NEWUSER | unix.CLONE_NEWNS, AmbientCaps: []uintptr{unix.CAP_SYS_ADMIN, unix.CAP_SYS_CHROOT},
		UidMappings: []syscall.SysProcIDMap{{ContainerID: os.Getuid(), HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{ContainerID: os.Getgid(), HostID: os.Getgid(), Size: 1}},
	}
	if output, err := test.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
	return true
}

func TestAConfinedCommandLeavesRoomOnItsFoldersDisk(t *testing.T) {
	if inOwnNamespaces(t) {
		return
	}
	disk := t.TempDir()
	must(t, unix.Mount("tmpfs", disk, "tmpfs", 0, "size=20M"))
	defer func() { must(t, unix.Unmount(disk, unix.MNT_DETACH)) }()
	c, _ := script(`head -c 19M /dev/zero >$1/a; sleep 20`, "script", disk)
	c.Confinement = &Confinement{Read: SystemFolders, Write: []string{disk}}
	p, err := Start(c)
	must(t, err)
	if finish(p); !strings.Contains(p.Status.String(), "2 MiB free") {
		t.Errorf("it ended with %v", p.Status)
	}
	if _, err := Start(c); err == nil || !strings.Contains(err.Error(), "2 MiB free") {
		t.Errorf("the next start gave %v", err)
	}
}

func TestACommandIsRefusedWhereItCanHaveNoMountsOfItsOwn(t *testing.T) {
	if inOwnNamespaces(t) {
		return
	}
	// Linux gives no user namespace to a process whose root has been changed.
	must(t, unix.Mount("/", "/sys", "", unix.MS_BIND|unix.MS_REC, ""))
	must(t, unix.Chroot("/sys"))
	c, _ := script("true")
	c.Confinement = &Confinement{Read: SystemFolders}
	if _, err := Start(c); err == nil || !strings.Contains(err.Error(), "user namespace") {
		t.Errorf("got %v", err)
	}
}

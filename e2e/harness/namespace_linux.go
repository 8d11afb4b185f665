package harness

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// Only these tests let a host listen beyond loopback, and so use multicast. Every device and the
// switch between them has a network namespace of its own, with no link to the real machine's.

// Namespace is the command line that enters one.
type Namespace []string

// NewNamespace lasts as long as a process that waits for the test to end.
func NewNamespace(t *testing.T) (_ Namespace, pid string) {
	t.Helper()
	for _, tool := range []string{"ip", "nsenter"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("network namespaces need %s, from iproute2 and util-linux", tool)
		}
	}
	keeper := exec.Command("cat")
	keeper.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	stdin, err := keeper.StdinPipe()
	Must(t, err)
	if err := keeper.Start(); err != nil {
		t.Skipf("no right to make a network namespace; run as root, or under `unshare -r`: %v", err)
	}
	t.Cleanup(func() {
		stdin.Close()
		Must(t, keeper.Wait())
	})
	pid = fmt.Sprint(keeper.Process.Pid)
	return Namespace{"nsenter", "--net", "--target", pid}, pid
}

// Inside runs f on a thread in the namespace. Sockets that it makes stay there.
func (n Namespace) Inside(f func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with this goroutine.
		file, err := os.Open("/proc/" + n[len(n)-1] + "/ns/net")
		if err == nil {
			defer file.Close()
			err = unix.Setns(int(file.Fd()), unix.CLONE_NEWNET)
		}
		if err == nil {
			err = f()
		}
		done <- err
	}()
	return <-done
}

func (n Namespace) Dial(addr string) (conn net.Conn, err error) {
	err = n.Inside(func() (err error) {
		conn, err = (&net.Dialer{Timeout: 5 * time.Second, KeepAlive: -1}).Dial("tcp", addr)
		return err
	})
	return conn, err
}

func (n Namespace) Ip(t *testing.T, commands ...string) {
	t.Helper()
	cmd := exec.Command(n[0], slices.Concat(n[1:], []string{"ip", "-batch", "-"})...)
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("ip %q: %v\n%s", commands, err, output)
	}
}

// Output runs a program in the namespace.
func (n Namespace) Output(t *testing.T, stdin string, args ...string) string {
	t.Helper()
	cmd := exec.Command(n[0], slices.Concat(n[1:], args)...)
	cmd.Stdin = strings.NewReader(stdin)
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%q: %v\n%s", args, err, output)
	}
	return string(output)
}

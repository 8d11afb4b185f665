package harness

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline"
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

func (n Namespace) Ip(t *testing.T, commands ...string) {
	t.Helper()
	cmd := exec.Command(n[0], slices.Concat(n[1:], []string{"ip", "-batch", "-"})...)
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("ip %q: %v\n%s", commands, err, output)
	}
}

// LAN is a switch.
type LAN struct {
	T *testing.T
	Namespace
}

func NewLAN(t *testing.T) LAN {
	n, _ := NewNamespace(t)
	n.Ip(t, "link add switch type bridge", "link set switch up")
	return LAN{t, n}
}

// Machine is a device on a lan.
type Machine struct {
	*Device
	Namespace
}

func (l LAN) Plug(name, address string) Machine {
	n, pid := NewNamespace(l.T)
	l.Ip(l.T, "link add name "+name+" type veth peer name eth0 netns "+pid, "link set dev "+name+" master switch up")
	n.Ip(l.T, "link set lo up", "link set eth0 up")
	m := Machine{NewDevice(l.T, name, n...), n}
	m.Listen = ":7447"
	m.Move(address)
	return m
}

func (m Machine) Move(address string) {
	m.Ip(m.T, "address flush dev eth0", "address add "+address+"/24 dev eth0")
}

// UsesMulticast reports whether anything on the machine has the mDNS port open.
func (m Machine) UsesMulticast() bool {
	return strings.Contains(Read(m.T, fmt.Sprintf("/proc/%d/net/udp", m.Host.Cmd.Process.Pid)), ":14E9 ")
}

// AwaitAt waits until the Body has settled with these members up, and recorded at these addresses.
func (m Machine) AwaitAt(addresses map[string]string) {
	m.T.Helper()
	m.Await(fmt.Sprint(addresses), func(s bodyline.Status) bool {
		return s.Settled && s.Host == m.Name && !slices.ContainsFunc(s.Members, func(member bodyline.MemberStatus) bool {
			address, wanted := addresses[member.Name]
			return wanted && (!member.Up || !slices.Equal(member.Addrs, []string{address + ":7447"}))
		})
	})
}

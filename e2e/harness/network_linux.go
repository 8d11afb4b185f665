package harness

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
)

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

// Machine is a device on a LAN.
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

func (m Machine) Ask(command ...string) string {
	output, err := exec.Command(m.Namespace[0], slices.Concat([]string(m.Namespace[1:]), command)...).Output()
	Must(m.T, err)
	return string(output)
}

// Has reports whether the machine's kernel has an address.
func (m Machine) Has(address string) bool {
	return strings.Contains(m.Ask("ip", "-o", "address"), " "+address+"/")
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

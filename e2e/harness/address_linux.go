package harness

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
)

const OneAddress, OneNetwork = "192.0.2.50", "192.0.2.50/24"

func NeedTUN(t *testing.T) {
	tun, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0)
	if err != nil {
		t.Skipf("the address needs a TUN device: %v", err)
	}
	tun.Close()
}

// ThreeHosts is a Body on a LAN.
type ThreeHosts struct {
	LAN
	Hosts []Machine
	flags map[string][]string
}

var HostNames = []string{"server", "pi", "nas"}

func OwnAddress(name string) string { return fmt.Sprint("192.0.2.", 1+slices.Index(HostNames, name)) }

// NewThreeHosts lets prepare change each machine, and say how its host is run.
func NewThreeHosts(t *testing.T, prepare func(m Machine) (flags []string)) *ThreeHosts {
	h := &ThreeHosts{LAN: NewLAN(t), flags: map[string][]string{}}
	NeedTUN(t)
	for i, name := range HostNames {
		m := h.Plug(name, OwnAddress(name))
		if h.flags[name] = prepare(m); i == 0 {
			m.Found("storage", h.flags[name]...)
		} else {
			m.Join(h.Hosts[0].Device, "storage", h.flags[name]...)
		}
		h.Hosts = append(h.Hosts, m)
	}
	h.Hosts[0].Do("set", "mqtt-anonymous", "true")
	return h
}

func ServingMQTT(Machine) []string { return []string{"--mqtt", ":1883"} }

// AwaitOwner waits until the Body is whole, and the address is on one machine.
func (h *ThreeHosts) AwaitOwner() (owner Machine, leads bool) {
	h.T.Helper()
	var status bodyline.Status
	for _, m := range h.Hosts {
		status = m.Await("an owner of the address", func(s bodyline.Status) bool {
			return s.Settled && s.Survives == 1 && s.Address != nil && s.Address.Owner != "" && len(s.Address.Members) == len(h.Hosts) &&
				!slices.ContainsFunc(h.Hosts, func(m Machine) bool { return m.Has(OneAddress) != (m.Name == s.Address.Owner) }) &&
				!slices.ContainsFunc(s.Address.Members, func(m bodyline.AddressMember) bool { return !m.Able && len(h.flags[m.Name]) > 0 })
		})
	}
	return h.Hosts[slices.Index(HostNames, status.Address.Owner)], status.Address.Owner == status.Leader
}

// Lose brings a fault on a host. One that is cut can still reach the devices, but no other host.
func (h *ThreeHosts) Lose(m Machine, fault string) (at time.Time, mend func()) {
	signal := func(signal syscall.Signal) { Must(h.T, m.Host.Cmd.Process.Signal(signal)) }
	switch at = time.Now(); fault {
	case "unplug":
		h.Ip(h.T, "link set dev "+m.Name+" down")
		return at, func() { h.Ip(h.T, "link set dev "+m.Name+" up") }
	case "pause":
		signal(syscall.SIGSTOP)
		mend = sync.OnceFunc(func() { _ = m.Host.Cmd.Process.Signal(syscall.SIGCONT) })
		h.T.Cleanup(mend)
		return at, mend
	case "cut":
		var cuts, mends []string
		for _, other := range h.Hosts {
			if to := OwnAddress(other.Name) + " dev eth0"; other.Name != m.Name {
				cuts, mends = append(cuts, "neighbour replace "+to+" lladdr 02:00:00:00:00:00"), append(mends, "neighbour delete "+to)
			}
		}
		m.Ip(h.T, cuts...)
		return at, func() { m.Ip(h.T, mends...) }
	}
	signal(map[string]syscall.Signal{"kill": syscall.SIGKILL, "stop": syscall.SIGTERM}[fault])
	return at, func() {
		m.Host.Wait()
		m.Run(h.flags[m.Name]...)
	}
}

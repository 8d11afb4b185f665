package harness

import (
	"fmt"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/hearthnet/bodyline"
)

// BrokerHost is a host that serves MQTT.
type BrokerHost struct {
	*Device
	Addr string
	// Live is Addr for other goroutines. It is nil after a kill, since another test may then get the port.
	Live atomic.Pointer[string]
}

func NewBrokerHost(t *testing.T, name string) *BrokerHost {
	return &BrokerHost{Device: NewDevice(t, name)}
}

// Serve starts the host, with MQTT at a new port.
func (h *BrokerHost) Serve(t *testing.T) {
	t.Helper()
	h.Addr = h.ServeDoors(t, "--mqtt", "127.0.0.1:0")[0]
	h.Live.Store(new(h.Addr))
}

// ServeDoors starts the host with these flags until t ends, and returns where it serves MQTT.
func (h *BrokerHost) ServeDoors(t *testing.T, flags ...string) []string {
	t.Helper()
	h.T = t
	return Decode[struct{ MQTT []string }](t, h.Start(flags...))[0].MQTT
}

func (h *BrokerHost) Stop() int { return h.Host.Stop() }

func (h *BrokerHost) Kill() {
	h.Live.Store(nil)
	h.Device.Kill()
}

// Recovered founds and starts a new Body from a backup of the host's.
func (h *BrokerHost) Recovered(t *testing.T) *BrokerHost {
	t.Helper()
	file, heir := filepath.Join(t.TempDir(), "backup"), NewBrokerHost(t, "heir")
	Succeed(t, "backup", file, "--dir", h.Dir)
	Succeed(t, "recover", file, "--keep-devices", "--dir", heir.Dir, "--listen", "127.0.0.1:0")
	heir.Serve(t)
	return heir
}

// BrokerHosts founds a Body of so many hosts. It has no program, and nobody may connect yet.
func BrokerHosts(t *testing.T, count int) (hosts []*BrokerHost) {
	t.Helper()
	for i := range count {
		h := NewBrokerHost(t, fmt.Sprint("host", i))
		enrol := []string{"init"}
		if i > 0 {
			enrol = []string{"join", Fetch[struct{ Code string }](t, "invite", "--dir", hosts[0].Dir).Code}
		}
		Succeed(t, append(enrol, "--dir", h.Dir, "--name", h.Name, "--listen", "127.0.0.1:0")...)
		h.Serve(t)
		hosts = append(hosts, h)
	}
	AwaitWhole(t, hosts)
	return hosts
}

// OpenBrokerHosts is BrokerHosts for a Body that anyone may connect to.
func OpenBrokerHosts(t *testing.T, count int) []*BrokerHost {
	t.Helper()
	hosts := BrokerHosts(t, count)
	Succeed(t, "set", "mqtt-anonymous", "true", "--dir", hosts[0].Dir)
	return hosts
}

// AwaitWhole waits until every host holds the log, and returns the one that leads.
func AwaitWhole(t *testing.T, hosts []*BrokerHost) *BrokerHost {
	t.Helper()
	status := Await(t, hosts[0].Dir, "every host hold the log", func(s bodyline.Status) bool {
		return s.Settled && len(s.Holders) == len(hosts) && s.Survives == len(hosts)/2
	})
	for _, h := range hosts {
		if h.Name == status.Leader {
			return h
		}
	}
	t.Fatalf("nobody leads: %+v", status)
	return nil
}

package main

import (
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	paho "github.com/eclipse/paho.mqtt.golang"
	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline"
)

const oneAddress, oneNetwork = "192.0.2.50", "192.0.2.50/24"

const motionLight = `
mqtt_in "motion" {
  topic   = "hall/motion"
  payload = { count = int }
}

mqtt_out "lamp" {
  from    = motion
  topic   = "hall/lamp/set"
  payload = value.count
}
`

// inside runs f on a thread in the namespace. Sockets that it makes stay there.
func (n namespace) inside(f func() error) error {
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

func (n namespace) dial(addr string) (conn net.Conn, err error) {
	err = n.inside(func() (err error) {
		conn, err = (&net.Dialer{Timeout: 5 * time.Second, KeepAlive: -1}).Dial("tcp", addr)
		return err
	})
	return conn, err
}

func (m machine) ask(command ...string) string {
	output, err := exec.Command(m.namespace[0], slices.Concat([]string(m.namespace[1:]), command)...).Output()
	must(m.t, err)
	return string(output)
}

// has reports whether the machine's kernel has an address.
func (m machine) has(address string) bool {
	return strings.Contains(m.ask("ip", "-o", "address"), " "+address+"/")
}

func needTUN(t *testing.T) {
	tun, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0)
	if err != nil {
		t.Skipf("the address needs a TUN device: %v", err)
	}
	tun.Close()
}

// threeHosts is a Body on a lan.
type threeHosts struct {
	lan
	hosts []machine
	flags map[string][]string
}

var hostNames = []string{"server", "pi", "nas"}

func ownAddress(name string) string { return fmt.Sprint("192.0.2.", 1+slices.Index(hostNames, name)) }

// newThreeHosts lets prepare change each machine, and say how its host is run.
func newThreeHosts(t *testing.T, prepare func(m machine) (flags []string)) *threeHosts {
	h := &threeHosts{lan: newLAN(t), flags: map[string][]string{}}
	needTUN(t)
	for i, name := range hostNames {
		m := h.plug(name, ownAddress(name))
		if h.flags[name] = prepare(m); i == 0 {
			m.found("storage", h.flags[name]...)
		} else {
			m.join(h.hosts[0].device, "storage", h.flags[name]...)
		}
		h.hosts = append(h.hosts, m)
	}
	h.hosts[0].do("set", "mqtt-anonymous", "true")
	return h
}

func servingMQTT(machine) []string { return []string{"--mqtt", ":1883"} }

// awaitOwner waits until the Body is whole, and the address is on one machine.
func (h *threeHosts) awaitOwner() (owner machine, leads bool) {
	h.t.Helper()
	var status bodyline.Status
	for _, m := range h.hosts {
		status = m.await("an owner of the address", func(s bodyline.Status) bool {
			return s.Settled && s.Survives == 1 && s.Address != nil && s.Address.Owner != "" && len(s.Address.Members) == len(h.hosts) &&
				!slices.ContainsFunc(h.hosts, func(m machine) bool { return m.has(oneAddress) != (m.name == s.Address.Owner) }) &&
				!slices.ContainsFunc(s.Address.Members, func(m bodyline.AddressMember) bool { return !m.Able && len(h.flags[m.Name]) > 0 })
		})
	}
	return h.hosts[slices.Index(hostNames, status.Address.Owner)], status.Address.Owner == status.Leader
}

var addressFaults = []string{"unplug", "kill", "pause", "cut", "stop"}

// lose brings a fault on a host. One that is cut can still reach the devices, but no other host.
func (h *threeHosts) lose(m machine, fault string) (at time.Time, mend func()) {
	signal := func(signal syscall.Signal) { must(h.t, m.host.cmd.Process.Signal(signal)) }
	switch at = time.Now(); fault {
	case "unplug":
		h.ip(h.t, "link set dev "+m.name+" down")
		return at, func() { h.ip(h.t, "link set dev "+m.name+" up") }
	case "pause":
		signal(syscall.SIGSTOP)
		mend = sync.OnceFunc(func() { _ = m.host.cmd.Process.Signal(syscall.SIGCONT) })
		h.t.Cleanup(mend)
		return at, mend
	case "cut":
		var cuts, mends []string
		for _, other := range h.hosts {
			if to := ownAddress(other.name) + " dev eth0"; other.name != m.name {
				cuts, mends = append(cuts, "neighbour replace "+to+" lladdr 02:00:00:00:00:00"), append(mends, "neighbour delete "+to)
			}
		}
		m.ip(h.t, cuts...)
		return at, func() { m.ip(h.t, mends...) }
	}
	signal(map[string]syscall.Signal{"kill": syscall.SIGKILL, "stop": syscall.SIGTERM}[fault])
	return at, func() {
		m.host.wait()
		m.run(h.flags[m.name]...)
	}
}

// gadget is a device that knows only the one address. It never pings, so only a reset tells it that its connection is over.
type gadget struct {
	client atomic.Pointer[paho.Client]
	// connects counts its connections, and failures the attempts that were refused or ran out of time.
	connects, failures atomic.Int64
}

// gadgetRetry is how long a gadget waits after an attempt that has failed.
const gadgetRetry = 100 * time.Millisecond

func (h *threeHosts) newGadget(name string, m machine, received paho.MessageHandler) *gadget {
	g, lost := &gadget{}, make(chan struct{}, 1)
	options := paho.NewClientOptions().AddBroker("tcp://" + oneAddress + ":1883").SetClientID(name).SetProtocolVersion(4).SetCleanSession(false).
		SetKeepAlive(0).SetAutoReconnect(false).SetConnectTimeout(5 * time.Second).SetDefaultPublishHandler(received).
		SetConnectionLostHandler(func(paho.Client, error) { lost <- struct{}{} }).
		SetCustomOpenConnectionFn(func(at *url.URL, _ paho.ClientOptions) (net.Conn, error) { return m.dial(at.Host) })
	var running sync.WaitGroup
	h.t.Cleanup(running.Wait)
	running.Go(func() {
		for h.t.Context().Err() == nil {
			client := paho.NewClient(options)
			if token := client.Connect(); token.Wait() && token.Error() != nil {
				g.failures.Add(1)
				time.Sleep(gadgetRetry)
				continue
			}
			g.connects.Add(1)
			g.client.Store(&client)
			select {
			case <-lost:
			case <-h.t.Context().Done():
				client.Disconnect(0)
			}
		}
	})
	return g
}

// insist repeats a request until the broker has acknowledged it.
func (g *gadget) insist(t *testing.T, request func(paho.Client) paho.Token) {
	t.Helper()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if client := g.client.Load(); client != nil {
			token := request(*client)
			for !token.WaitTimeout(time.Millisecond) && g.client.Load() == client && time.Now().Before(deadline) {
			}
			if token.WaitTimeout(time.Millisecond) && token.Error() == nil {
				return
			}
		}
	}
	t.Fatal("a device was never answered at the address")
}

// hall is a motion sensor that counts, and a lamp that only listens.
type hall struct {
	t            *testing.T
	sensor, lamp *gadget
	sent         int
	shown        chan int
}

func (h *threeHosts) newHall() *hall {
	h.hosts[0].deploy(motionLight)
	h.hosts[0].do("set", "address", oneNetwork)
	h.awaitOwner()
	l := &hall{t: h.t, shown: make(chan int, 1<<16)}
	l.sensor = h.newGadget("sensor", h.plug("sensor", "192.0.2.101"), nil)
	l.lamp = h.newGadget("lamp", h.plug("lamp", "192.0.2.102"), func(_ paho.Client, m paho.Message) {
		count, _ := strconv.Atoi(string(m.Payload()))
		l.shown <- count
	})
	l.lamp.insist(h.t, func(c paho.Client) paho.Token { return c.Subscribe("hall/lamp/set", 1, nil) })
	l.walk(1)
	return l
}

// move has the sensor report once more.
func (l *hall) move() {
	l.t.Helper()
	l.sent++
	l.sensor.insist(l.t, func(c paho.Client) paho.Token {
		return c.Publish("hall/motion", 1, false, fmt.Sprintf(`{"count":%d}`, l.sent))
	})
}

// walk has the sensor report so many times, and requires the lamp to show each. QoS 1 may repeat some.
func (l *hall) walk(steps int) {
	l.t.Helper()
	next := l.sent + 1
	for range steps {
		l.move()
	}
	for next <= l.sent {
		select {
		case count := <-l.shown:
			if count > next {
				l.t.Fatalf("the lamp got %d, but never %d", count, next)
			}
			next = max(next, count+1)
		case <-time.After(patience):
			l.t.Fatalf("the lamp never got %d", next)
		}
	}
}

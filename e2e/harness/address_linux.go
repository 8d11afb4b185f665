package harness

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

const OneAddress, OneNetwork = "192.0.2.50", "192.0.2.50/24"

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

func (m Machine) Ask(command ...string) string {
	output, err := exec.Command(m.Namespace[0], slices.Concat([]string(m.Namespace[1:]), command)...).Output()
	Must(m.T, err)
	return string(output)
}

// Has reports whether the machine's kernel has an address.
func (m Machine) Has(address string) bool {
	return strings.Contains(m.Ask("ip", "-o", "address"), " "+address+"/")
}

func NeedTUN(t *testing.T) {
	tun, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0)
	if err != nil {
		t.Skipf("the address needs a TUN device: %v", err)
	}
	tun.Close()
}

// ThreeHosts is a Body on a lan.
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

// Gadget is a device that knows only the one address. It never pings, so only a reset tells it that its connection is over.
type Gadget struct {
	client atomic.Pointer[paho.Client]
	// Connects counts its connections, and failures the attempts that were refused or ran out of time.
	Connects, Failures atomic.Int64
}

// gadgetRetry is how long a gadget waits after an attempt that has failed.
const gadgetRetry = 100 * time.Millisecond

func (h *ThreeHosts) NewGadget(name string, m Machine, received paho.MessageHandler) *Gadget {
	g, lost := &Gadget{}, make(chan struct{}, 1)
	options := paho.NewClientOptions().AddBroker("tcp://" + OneAddress + ":1883").SetClientID(name).SetProtocolVersion(4).SetCleanSession(false).
		SetKeepAlive(0).SetAutoReconnect(false).SetConnectTimeout(5 * time.Second).SetDefaultPublishHandler(received).
		SetConnectionLostHandler(func(paho.Client, error) { lost <- struct{}{} }).
		SetCustomOpenConnectionFn(func(at *url.URL, _ paho.ClientOptions) (net.Conn, error) { return m.Dial(at.Host) })
	var running sync.WaitGroup
	h.T.Cleanup(running.Wait)
	running.Go(func() {
		for h.T.Context().Err() == nil {
			client := paho.NewClient(options)
			if token := client.Connect(); token.Wait() && token.Error() != nil {
				g.Failures.Add(1)
				time.Sleep(gadgetRetry)
				continue
			}
			g.Connects.Add(1)
			g.client.Store(&client)
			select {
			case <-lost:
			case <-h.T.Context().Done():
				client.Disconnect(0)
			}
		}
	})
	return g
}

// insist repeats a request until the broker has acknowledged it.
func (g *Gadget) insist(t *testing.T, request func(paho.Client) paho.Token) {
	t.Helper()
	for deadline := time.Now().Add(Patience); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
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

// Hall is a motion sensor that counts, and a lamp that only listens.
type Hall struct {
	t            *testing.T
	Sensor, Lamp *Gadget
	sent         int
	shown        chan int
}

func (h *ThreeHosts) NewHall() *Hall {
	h.Hosts[0].Deploy(motionLight)
	h.Hosts[0].Do("set", "address", OneNetwork)
	h.AwaitOwner()
	l := &Hall{t: h.T, shown: make(chan int, 1<<16)}
	l.Sensor = h.NewGadget("sensor", h.Plug("sensor", "192.0.2.101"), nil)
	l.Lamp = h.NewGadget("lamp", h.Plug("lamp", "192.0.2.102"), func(_ paho.Client, m paho.Message) {
		count, _ := strconv.Atoi(string(m.Payload()))
		l.shown <- count
	})
	l.Lamp.insist(h.T, func(c paho.Client) paho.Token { return c.Subscribe("hall/lamp/set", 1, nil) })
	l.Walk(1)
	return l
}

// move has the sensor report once more.
func (l *Hall) move() {
	l.t.Helper()
	l.sent++
	l.Sensor.insist(l.t, func(c paho.Client) paho.Token {
		return c.Publish("hall/motion", 1, false, fmt.Sprintf(`{"count":%d}`, l.sent))
	})
}

// Walk has the sensor report so many times, and requires the lamp to show each. QoS 1 may repeat some.
func (l *Hall) Walk(steps int) {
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
		case <-time.After(Patience):
			l.t.Fatalf("the lamp never got %d", next)
		}
	}
}

package harness

import (
	"fmt"
	"net"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	paho "github.com/eclipse/paho.mqtt.golang"
)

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

// Gadget is a device that knows only the one address. It never pings, so only a reset tells it that its connection is over.
type Gadget struct {
	client atomic.Pointer[paho.Client]
	// Connects counts its connections, and Failures the attempts that were refused or ran out of time.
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

package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline"
)

// brokerHost is a host that serves MQTT.
type brokerHost struct {
	*process
	name, dir, addr string
	// live is addr for other goroutines. It is nil after a kill, since another test may then get the port.
	live atomic.Pointer[string]
}

// serve starts the host, with MQTT at a new port.
func (h *brokerHost) serve(t *testing.T) {
	t.Helper()
	h.process = start(t, "run", "--dir", h.dir, "--json", "--tethered", "--mqtt", "127.0.0.1:0")
	h.addr = decode[struct{ MQTT []string }](t, h.line())[0].MQTT[0]
	h.live.Store(new(h.addr))
}

func (h *brokerHost) signal(signal syscall.Signal) { must(h.t, h.cmd.Process.Signal(signal)) }

func (h *brokerHost) kill() {
	h.live.Store(nil)
	h.signal(syscall.SIGKILL)
	h.wait()
}

// recovered founds and starts a new Body from a backup of the host's.
func (h *brokerHost) recovered(t *testing.T) *brokerHost {
	t.Helper()
	file, heir := filepath.Join(t.TempDir(), "backup"), &brokerHost{dir: filepath.Join(t.TempDir(), "heir")}
	succeed(t, "backup", file, "--dir", h.dir)
	succeed(t, "recover", file, "--keep-devices", "--dir", heir.dir, "--listen", "127.0.0.1:0")
	heir.serve(t)
	return heir
}

// brokerHosts founds a Body of so many hosts. It has no program, and nobody may connect yet.
func brokerHosts(t *testing.T, count int) (hosts []*brokerHost) {
	t.Helper()
	root := t.TempDir()
	for i := range count {
		h := &brokerHost{name: fmt.Sprint("host", i)}
		h.dir = filepath.Join(root, h.name)
		enrol := []string{"init"}
		if i > 0 {
			enrol = []string{"join", fetch[struct{ Code string }](t, "invite", "--dir", hosts[0].dir).Code}
		}
		succeed(t, append(enrol, "--dir", h.dir, "--name", h.name, "--listen", "127.0.0.1:0")...)
		h.serve(t)
		hosts = append(hosts, h)
	}
	awaitWhole(t, hosts)
	return hosts
}

// openBrokerHosts is brokerHosts for a Body that anyone may connect to.
func openBrokerHosts(t *testing.T, count int) []*brokerHost {
	t.Helper()
	hosts := brokerHosts(t, count)
	succeed(t, "set", "mqtt-anonymous", "true", "--dir", hosts[0].dir)
	return hosts
}

// awaitWhole waits until every host holds the log, and returns the one that leads.
func awaitWhole(t *testing.T, hosts []*brokerHost) *brokerHost {
	t.Helper()
	status := await(t, hosts[0].dir, "every host hold the log", func(s bodyline.Status) bool {
		return s.Settled && len(s.Holders) == len(hosts) && s.Survives == len(hosts)/2
	})
	for _, h := range hosts {
		if h.name == status.Leader {
			return h
		}
	}
	t.Fatalf("nobody leads: %+v", status)
	return nil
}

// wireClient sends and expects single packets of MQTT 5. They are Paho's, so the broker's own library checks nothing here.
type wireClient struct {
	t    *testing.T
	conn net.Conn
}

func dialWire(t *testing.T, addr string, connect *packets.Connect) *wireClient {
	t.Helper()
	conn, err := net.Dial("tcp", addr)
	must(t, err)
	return greetWire(t, conn, connect)
}

func greetWire(t *testing.T, conn net.Conn, connect *packets.Connect) *wireClient {
	t.Helper()
	t.Cleanup(func() { conn.Close() })
	c := &wireClient{t, conn}
	connect.ProtocolName, connect.ProtocolVersion = "MQTT", 5
	connect.UsernameFlag, connect.PasswordFlag, connect.WillFlag = connect.Username != "", connect.Password != nil, connect.WillTopic != ""
	c.send(connect)
	return c
}

func connectWire(t *testing.T, addr string, connect *packets.Connect) *wireClient {
	t.Helper()
	c := dialWire(t, addr, connect)
	if code := nextPacket[*packets.Connack](c).ReasonCode; code != 0 {
		t.Fatalf("%s was refused with %#x", connect.ClientID, code)
	}
	return c
}

// lasting is the CONNECT of a session that outlives its connection.
func lasting(id string) *packets.Connect {
	return &packets.Connect{ClientID: id, Properties: &packets.Properties{SessionExpiryInterval: new(uint32(3600))}}
}

func (c *wireClient) send(packet packets.Packet) {
	c.t.Helper()
	_, err := packet.WriteTo(c.conn)
	must(c.t, err)
}

func nextPacket[T packets.Packet](c *wireClient) T {
	c.t.Helper()
	must(c.t, c.conn.SetReadDeadline(time.Now().Add(patience)))
	packet, err := packets.ReadPacket(c.conn)
	must(c.t, err)
	wanted, ok := packet.Content.(T)
	if !ok {
		c.t.Fatalf("got %.300s, want a %T", packet, wanted)
	}
	return wanted
}

func (c *wireClient) subscribe(filter string, qos byte) (code byte) {
	c.t.Helper()
	c.send(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: filter, QoS: qos}}})
	return nextPacket[*packets.Suback](c).Reasons[0]
}

// publish sends a message at QoS 1, and returns the reason in its PUBACK.
func (c *wireClient) publish(topic, payload string, retain bool) (code byte) {
	c.t.Helper()
	c.send(&packets.Publish{PacketID: 1, QoS: 1, Topic: topic, Payload: []byte(payload), Retain: retain})
	return nextPacket[*packets.Puback](c).ReasonCode
}

// expect takes the next packet, which must be this message, and acknowledges it at QoS 1.
func (c *wireClient) expect(topic, payload string) *packets.Publish {
	c.t.Helper()
	p := nextPacket[*packets.Publish](c)
	if p.Topic != topic || string(p.Payload) != payload {
		c.t.Fatalf("got %.100q on %s, want %.100q on %s", p.Payload, p.Topic, payload, topic)
	}
	if p.QoS == 1 {
		c.send(&packets.Puback{PacketID: p.PacketID})
	}
	return p
}

// expectNoMore shows that nothing is on its way, by a request that goes through the log.
func (c *wireClient) expectNoMore() {
	c.t.Helper()
	c.send(&packets.Unsubscribe{PacketID: 1, Topics: []string{"nothing"}})
	nextPacket[*packets.Unsuback](c)
}

func (c *wireClient) expectDisconnect(code byte) {
	c.t.Helper()
	if got := nextPacket[*packets.Disconnect](c).ReasonCode; got != code {
		c.t.Fatalf("disconnected with %#x, want %#x", got, code)
	}
}

func (c *wireClient) expectSilence(span time.Duration) {
	c.t.Helper()
	must(c.t, c.conn.SetReadDeadline(time.Now().Add(span)))
	if packet, err := packets.ReadPacket(c.conn); !errors.Is(err, os.ErrDeadlineExceeded) {
		c.t.Fatalf("got %v and %v, want silence", packet, err)
	}
}

func (c *wireClient) expectClosed() {
	c.t.Helper()
	must(c.t, c.conn.SetReadDeadline(time.Now().Add(patience)))
	if packet, err := packets.ReadPacket(c.conn); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		c.t.Fatalf("got %v and %v, want the connection to end", packet, err)
	}
}

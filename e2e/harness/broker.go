package harness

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

// BrokerHost is a host that serves MQTT.
type BrokerHost struct {
	*Process
	Name, Dir, Addr string
	// Live is addr for other goroutines. It is nil after a kill, since another test may then get the port.
	Live atomic.Pointer[string]
}

// Serve starts the host, with MQTT at a new port.
func (h *BrokerHost) Serve(t *testing.T) {
	t.Helper()
	h.Process = Start(t, "run", "--dir", h.Dir, "--json", "--tethered", "--mqtt", "127.0.0.1:0")
	h.Addr = Decode[struct{ MQTT []string }](t, h.Line())[0].MQTT[0]
	h.Live.Store(new(h.Addr))
}

func (h *BrokerHost) Signal(signal syscall.Signal) { Must(h.T, h.Cmd.Process.Signal(signal)) }

func (h *BrokerHost) Kill() {
	h.Live.Store(nil)
	h.Signal(syscall.SIGKILL)
	h.Wait()
}

// Recovered founds and starts a new Body from a backup of the host's.
func (h *BrokerHost) Recovered(t *testing.T) *BrokerHost {
	t.Helper()
	file, heir := filepath.Join(t.TempDir(), "backup"), &BrokerHost{Dir: filepath.Join(t.TempDir(), "heir")}
	Succeed(t, "backup", file, "--dir", h.Dir)
	Succeed(t, "recover", file, "--keep-devices", "--dir", heir.Dir, "--listen", "127.0.0.1:0")
	heir.Serve(t)
	return heir
}

// BrokerHosts founds a Body of so many hosts. It has no program, and nobody may connect yet.
func BrokerHosts(t *testing.T, count int) (hosts []*BrokerHost) {
	t.Helper()
	root := t.TempDir()
	for i := range count {
		h := &BrokerHost{Name: fmt.Sprint("host", i)}
		h.Dir = filepath.Join(root, h.Name)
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

// OpenBrokerHosts is brokerHosts for a Body that anyone may connect to.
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

// WireClient sends and expects single packets of MQTT 5. They are Paho's, so the broker's own library checks nothing here.
type WireClient struct {
	T    *testing.T
	Conn net.Conn
}

func DialWire(t *testing.T, addr string, connect *packets.Connect) *WireClient {
	t.Helper()
	conn, err := net.Dial("tcp", addr)
	Must(t, err)
	return GreetWire(t, conn, connect)
}

func GreetWire(t *testing.T, conn net.Conn, connect *packets.Connect) *WireClient {
	t.Helper()
	t.Cleanup(func() { conn.Close() })
	c := &WireClient{t, conn}
	connect.ProtocolName, connect.ProtocolVersion = "MQTT", 5
	connect.UsernameFlag, connect.PasswordFlag, connect.WillFlag = connect.Username != "", connect.Password != nil, connect.WillTopic != ""
	c.Send(connect)
	return c
}

func ConnectWire(t *testing.T, addr string, connect *packets.Connect) *WireClient {
	t.Helper()
	c := DialWire(t, addr, connect)
	if code := NextPacket[*packets.Connack](c).ReasonCode; code != 0 {
		t.Fatalf("%s was refused with %#x", connect.ClientID, code)
	}
	return c
}

// Lasting is the CONNECT of a session that outlives its connection.
func Lasting(id string) *packets.Connect {
	return &packets.Connect{ClientID: id, Properties: &packets.Properties{SessionExpiryInterval: new(uint32(3600))}}
}

func (c *WireClient) Send(packet packets.Packet) {
	c.T.Helper()
	_, err := packet.WriteTo(c.Conn)
	Must(c.T, err)
}

func NextPacket[T packets.Packet](c *WireClient) T {
	c.T.Helper()
	Must(c.T, c.Conn.SetReadDeadline(time.Now().Add(Patience)))
	packet, err := packets.ReadPacket(c.Conn)
	Must(c.T, err)
	wanted, ok := packet.Content.(T)
	if !ok {
		c.T.Fatalf("got %.300s, want a %T", packet, wanted)
	}
	return wanted
}

func (c *WireClient) Subscribe(filter string, qos byte) (code byte) {
	c.T.Helper()
	c.Send(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: filter, QoS: qos}}})
	return NextPacket[*packets.Suback](c).Reasons[0]
}

// Publish sends a message at QoS 1, and returns the reason in its PUBACK.
func (c *WireClient) Publish(topic, payload string, retain bool) (code byte) {
	c.T.Helper()
	c.Send(&packets.Publish{PacketID: 1, QoS: 1, Topic: topic, Payload: []byte(payload), Retain: retain})
	return NextPacket[*packets.Puback](c).ReasonCode
}

// Expect takes the next packet, which must be this message, and acknowledges it at QoS 1.
func (c *WireClient) Expect(topic, payload string) *packets.Publish {
	c.T.Helper()
	p := NextPacket[*packets.Publish](c)
	if p.Topic != topic || string(p.Payload) != payload {
		c.T.Fatalf("got %.100q on %s, want %.100q on %s", p.Payload, p.Topic, payload, topic)
	}
	if p.QoS == 1 {
		c.Send(&packets.Puback{PacketID: p.PacketID})
	}
	return p
}

// ExpectNoMore shows that nothing is on its way, by a request that goes through the log.
func (c *WireClient) ExpectNoMore() {
	c.T.Helper()
	c.Send(&packets.Unsubscribe{PacketID: 1, Topics: []string{"nothing"}})
	NextPacket[*packets.Unsuback](c)
}

func (c *WireClient) ExpectDisconnect(code byte) {
	c.T.Helper()
	if got := NextPacket[*packets.Disconnect](c).ReasonCode; got != code {
		c.T.Fatalf("disconnected with %#x, want %#x", got, code)
	}
}

func (c *WireClient) ExpectSilence(span time.Duration) {
	c.T.Helper()
	Must(c.T, c.Conn.SetReadDeadline(time.Now().Add(span)))
	if packet, err := packets.ReadPacket(c.Conn); !errors.Is(err, os.ErrDeadlineExceeded) {
		c.T.Fatalf("got %v and %v, want silence", packet, err)
	}
}

func (c *WireClient) ExpectClosed() {
	c.T.Helper()
	Must(c.T, c.Conn.SetReadDeadline(time.Now().Add(Patience)))
	if packet, err := packets.ReadPacket(c.Conn); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		c.T.Fatalf("got %v and %v, want the connection to end", packet, err)
	}
}

func As(user, password, id string) *packets.Connect {
	connect := &packets.Connect{ClientID: id, CleanStart: true, Username: user}
	if user != "" {
		connect.Password = []byte(password)
	}
	return connect
}

const NotAuthorized = 0x87

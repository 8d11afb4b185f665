package harness

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
)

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

// RepeatAfterABreak resumes a lasting session on a new connection, and has a message at QoS 1 answered that is marked as a repeat.
func RepeatAfterABreak(t *testing.T, addr, client, topic, payload string) *WireClient {
	t.Helper()
	c := ConnectWire(t, addr, Lasting(client))
	c.Send(&packets.Publish{PacketID: 1, QoS: 1, Topic: topic, Payload: []byte(payload), Duplicate: true})
	NextPacket[*packets.Puback](c)
	return c
}

// ShowThatItHears has the client reply to an answer, by which the broker knows that it has had all earlier ones.
func (c *WireClient) ShowThatItHears() {
	c.T.Helper()
	c.Send(&packets.Publish{PacketID: 100, QoS: 2, Topic: "unheard"})
	c.Send(&packets.Pubrel{PacketID: NextPacket[*packets.Pubrec](c).PacketID})
	NextPacket[*packets.Pubcomp](c)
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

func As(user, password, id string) *packets.Connect {
	connect := &packets.Connect{ClientID: id, CleanStart: true, Username: user}
	if user != "" {
		connect.Password = []byte(password)
	}
	return connect
}

const NotAuthorized = 0x87

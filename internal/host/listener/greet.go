package listener

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"net"
	"time"
	"unicode/utf8"

	"github.com/mochi-mqtt/server/v2/packets"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/broker"
	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
)

const (
	// connectPatience is how long a stranger has for its CONNECT.
	connectPatience = 10 * time.Second
	maxClientBytes  = 1024
	// longestKeepAlive is asked of clients of version 5 that chose more seconds. One that only listens learns of a lost host no sooner.
	longestKeepAlive = 60
)

// greet reads a client's CONNECT, and checks who it is.
func (l *Listener) greet(c *conn, door hostdir.Door) (*brokerlink.Hello, error) {
	var pk packets.Packet
	_ = c.socket.SetDeadline(time.Now().Add(connectPatience))
	if err := l.layer(c, door); err != nil {
		return nil, err
	}
	hello, err := c.readHello(&pk)
	if err != nil {
		return nil, err
	}
	_ = c.socket.SetDeadline(time.Time{})
	c.arrivals.between = false
	c.came, c.lasting = c.arrival(), !hello.Clean || !c.transient
	c.place.name(caller{string(pk.Connect.Username), string(pk.Connect.Password), hello.Client})
	hello.Address, hello.Dialled = c.socket.RemoteAddr().String(), c.socket.LocalAddr().String()
	answer, err := l.lookUp(c, string(pk.Connect.Username))
	if err != nil {
		return nil, err
	}
	user := &record.BrokerUser{} // Some firmware always sends a name, so an unknown one counts as none.
	if len(answer.BrokerUsers) == 1 {
		user = &answer.BrokerUsers[0]
	}
	if user.Name == broker.Anonymous && (!answer.BrokerAnonymous || c.foreign) || user.Name != broker.Anonymous && (user.Suspended || !l.knows(c, user, pk.Connect.Password)) {
		return nil, packets.ErrNotAuthorized
	}
	hello.Asked, hello.User, hello.Salt = answer.Index, user.Name, user.Stamp
	if !l.guests.Seat(c.socket, l.body.ID(), seatOf(hello.User)) {
		return nil, packets.ErrServerBusy
	}
	return hello, nil
}

// arrival dates the CONNECT that has just been read. The kernel dates only the last byte, and on macOS none.
// So if more may have followed, the CONNECT is taken to be as old as it can be.
func (c *conn) arrival() time.Duration {
	gone, age := nonblock.HungUp(c.socket)
	if gone || c.in.Buffered() > 0 {
		age = max(age, nonblock.Unanswered(c.socket, 0))
	}
	return nonblock.Uptime() - max(age, c.arrivals.stalled())
}

// layer puts what a door speaks between the socket and MQTT.
func (l *Listener) layer(c *conn, door hostdir.Door) (err error) {
	var stream net.Conn = timely{c.socket, c}
	if door.TLS || door.WebSocket { // Its client must first be answered.
		c.place.dawdles()
	}
	if door.TLS {
		stream = l.secure(c, stream)
		c.out = stream
	}
	if door.WebSocket {
		if stream, err = c.upgrade(stream); err != nil {
			return err
		}
		c.out, c.framed = stream, true
	}
	c.in = bufio.NewReaderSize(stream, 2<<10)
	return nil
}

func (c *conn) readHello(pk *packets.Packet) (*brokerlink.Hello, error) {
	err := readPacket(c.in, 0, maxConnectBytes, pk, nil)
	if pk.FixedHeader.Type != packets.Connect {
		return nil, net.ErrClosed // This is no MQTT client, so it gets no answer.
	}
	if c.bridge = pk.ProtocolVersion^bridgeBit < version5; c.bridge {
		pk.ProtocolVersion ^= bridgeBit
	}
	if c.version = pk.ProtocolVersion; err != nil {
		return nil, err
	}
	if err := checkConnect(pk); err != nil {
		return nil, err
	}
	p, properties := &pk.Connect, &pk.Properties
	hello := &brokerlink.Hello{Client: p.ClientIdentifier, Clean: p.Clean, Expiry: properties.SessionExpiryInterval, ReceiveMaximum: properties.ReceiveMaximum}
	if hello.Version5 = c.version == version5; c.version < version5 && !p.Clean {
		hello.Expiry = brokerlink.Forever
	}
	if hello.Client == "" {
		c.assigned = "auto-" + rand.Text()
		hello.Client = c.assigned
	}
	if p.WillFlag {
		hello.Will, hello.WillDelay = encodeMessage(p.WillTopic, p.WillPayload, p.WillQos, p.WillRetain, &p.WillProperties), p.WillProperties.WillDelayInterval
	}
	c.silence, c.largest, c.transient = time.Duration(p.Keepalive)*time.Second*3/2, properties.MaximumPacketSize, hello.Expiry == 0
	hello.Silence = c.silence
	if c.ownAliases.most = min(int(properties.TopicAliasMaximum), maxOwnAliases); p.Keepalive > longestKeepAlive {
		c.keepAlive = longestKeepAlive // Some clients overlook that, so each is still allowed the silence that it chose.
	}
	return hello, nil
}

// checkConnect stands in for the library's check, which refuses an empty will and an empty password. MQTT allows both.
func checkConnect(pk *packets.Packet) error {
	p := &pk.Connect
	switch name, version := string(p.ProtocolName), pk.ProtocolVersion; {
	case (name != "MQIsdp" || version != 3) && (name != "MQTT" || version != 4 && version != version5):
		return packets.ErrUnsupportedProtocolVersion
	case p.WillFlag && p.WillQos > 2, version != version31 && (pk.ReservedBit != 0 || !p.WillFlag && (p.WillRetain || p.WillQos > 0)):
		return packets.ErrMalformedFlags
	case p.WillFlag && !mqtttopic.ValidTopic(p.WillTopic):
		return packets.ErrTopicNameInvalid
	case len(p.ClientIdentifier) > maxClientBytes || p.ClientIdentifier == "" && !p.Clean && version < version5:
		return packets.ErrClientIdentifierNotValid
	case pk.Properties.AuthenticationMethod != "":
		return packets.ErrBadAuthenticationMethod
	}
	return nil
}

// lookUp asks the leader about a user, and dates the connection by its clock.
func (l *Listener) lookUp(c *conn, user string) (answer body.Answer, _ error) {
	if !utf8.ValidString(user) {
		return answer, packets.ErrMalformedUsername
	}
	err := l.persist(c, func(ctx context.Context) (err error) {
		before := c.age()
		answer, err = access.Ask(ctx, l.body, body.Question{Current: true, BrokerUser: &user})
		if c.earliest, c.latest = 0, 0; answer.BrokerNow != 0 {
			c.earliest, c.latest = answer.BrokerNow-c.age(), answer.BrokerNow-before
		}
		return err
	})
	return answer, err
}

// persist repeats what needs a leader for as long as the client or its messages wait. A refusal would cost some firmware ten seconds.
func (l *Listener) persist(c *conn, attempt func(context.Context) error) error {
	for {
		ctx := c.reachable
		if c.remains != nil {
			ctx = l.ctx
		}
		if attempt(ctx) == nil {
			return nil
		}
		if l.ctx.Err() != nil || !l.serves() || l.abandoned(c) || !l.shelf.keep(c) {
			return net.ErrClosed
		}
		time.Sleep(retryPause)
	}
}

// refuse tells a client why it cannot connect, if that is its own fault.
func (c *conn) refuse(err error) {
	if code, ok := errors.AsType[packets.Code](err); ok {
		var out bytes.Buffer
		_ = c.encodeConnAck(&out, code.Code, false) // Its error says that the connection ends.
		c.part()
		_, _ = c.out.Write(out.Bytes())
	}
}

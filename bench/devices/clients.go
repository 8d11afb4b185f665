package main

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"
)

// socket gathers writes until the next read would wait.
type socket struct {
	net.Conn
	in  *bufio.Reader
	out *bufio.Writer
	// patience is how long it waits for the server, or 0 for ever.
	patience time.Duration
}

func dial(addr string, patience time.Duration) (*socket, error) {
	conn, err := net.DialTimeout("tcp", addr, patience)
	if err != nil {
		return nil, err
	}
	s := &socket{Conn: conn, out: bufio.NewWriter(conn), patience: patience}
	s.in = bufio.NewReader(s)
	return s, nil
}

func (s *socket) Read(p []byte) (int, error) {
	var deadline time.Time
	if s.patience > 0 {
		deadline = time.Now().Add(s.patience)
	}
	_ = s.SetDeadline(deadline) // It fails only if the read will.
	if err := s.out.Flush(); err != nil {
		return 0, err
	}
	return s.Conn.Read(p)
}

// publisher sends one message, and waits until it is acknowledged.
type publisher interface {
	publish(topic string, payload []byte) error
	Close() error
}

// mqttConn is a client of MQTT 3.1.1, which every peer speaks.
type mqttConn struct {
	*socket
	lastID uint16
}

func hello(client string, clean bool) *packets.ConnectPacket {
	p := packets.NewControlPacket(packets.Connect).(*packets.ConnectPacket)
	p.ProtocolName, p.ProtocolVersion, p.ClientIdentifier, p.CleanSession, p.Keepalive = "MQTT", 4, client, clean, 600
	return p
}

func dialMQTT(addr string, hello *packets.ConnectPacket, patience time.Duration) (*mqttConn, error) {
	s, err := dial(addr, patience)
	if err != nil {
		return nil, err
	}
	c := &mqttConn{socket: s}
	c.put(hello)
	answer, err := await[*packets.ConnackPacket](c, nil)
	if err == nil {
		err = packets.ConnErrors[answer.ReturnCode]
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// put leaves any error to the next read.
func (c *mqttConn) put(p packets.ControlPacket) {
	if c.patience > 0 {
		_ = c.SetWriteDeadline(time.Now().Add(c.patience))
	}
	_ = p.Write(c.out)
}

// await reads up to a packet of some type. It acknowledges the messages before that, and passes them to take.
func await[P packets.ControlPacket](c *mqttConn, take func(*packets.PublishPacket)) (found P, err error) {
	for {
		packet, err := packets.ReadPacket(c.in)
		if found, ok := packet.(P); ok || err != nil {
			return found, err
		}
		if message, ok := packet.(*packets.PublishPacket); ok && take != nil {
			take(message)
			c.acknowledge(message)
		}
	}
}

func (c *mqttConn) acknowledge(message *packets.PublishPacket) {
	if message.Qos > 0 {
		c.put(&packets.PubackPacket{FixedHeader: packets.FixedHeader{MessageType: packets.Puback}, MessageID: message.MessageID})
	}
}

func (c *mqttConn) newID() uint16 {
	c.lastID = c.lastID%0xffff + 1
	return c.lastID
}

func (c *mqttConn) putMessage(topic string, payload []byte, retain bool) {
	c.put(&packets.PublishPacket{FixedHeader: packets.FixedHeader{MessageType: packets.Publish, Qos: 1, Retain: retain}, MessageID: c.newID(), TopicName: topic, Payload: payload})
}

func (c *mqttConn) publish(topic string, payload []byte) error {
	c.putMessage(topic, payload, false)
	_, err := await[*packets.PubackPacket](c, nil)
	return err
}

func (c *mqttConn) subscribe(filter string, take func(*packets.PublishPacket)) error {
	c.put(&packets.SubscribePacket{FixedHeader: packets.FixedHeader{MessageType: packets.Subscribe, Qos: 1}, MessageID: c.newID(), Topics: []string{filter}, Qoss: []byte{1}})
	answer, err := await[*packets.SubackPacket](c, take)
	if err == nil && answer.ReturnCodes[0] != 1 {
		err = fmt.Errorf("the subscription to %s got code %d", filter, answer.ReturnCodes[0])
	}
	return err
}

// hookConn sends webhooks on a lasting connection.
type hookConn struct {
	*socket
	token string
}

func (c *hookConn) publish(_ string, payload []byte) error {
	_ = c.SetWriteDeadline(time.Now().Add(c.patience))
	fmt.Fprintf(c.out, "POST /v1/hook/readings HTTP/1.1\r\nHost: home\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", c.token, len(payload), payload)
	response, err := http.ReadResponse(c.in, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%w: %s: %s", errRefused, response.Status, answer)
	}
	return err
}

// connect gives a device a connection to a node.
func (w ways) connect(node int, name string, patience time.Duration) (publisher, error) {
	if w.hooks == nil {
		return dialMQTT(w.mqtt[node%len(w.mqtt)], hello(name, true), patience)
	}
	s, err := dial(w.hooks[node%len(w.hooks)], patience)
	return &hookConn{s, w.token}, err
}

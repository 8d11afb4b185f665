package listener

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"net"
	"testing"

	"github.com/mochi-mqtt/server/v2/packets"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
)

const (
	connect4 = "\x10\x0d\x00\x04MQTT\x04\x02\x00\x00\x00\x01a"
	connect5 = "\x10\x0e\x00\x04MQTT\x05\x02\x00\x00\x00\x00\x01a"
)

// recorder is a socket that keeps what is written to it.
type recorder struct {
	net.Conn
	written bytes.Buffer
}

func (r *recorder) Write(p []byte) (int, error) { return r.written.Write(p) }

// converse reads all that a client has sent, and returns the messages that it published.
func converse(input string) (c *conn, messages [][]byte, farewell brokerlink.Farewell, err error) {
	c = newConn(&recorder{}, alwaysAwake)
	c.in = bufio.NewReader(bytes.NewBufferString(input))
	if _, err = c.readHello(&packets.Packet{}); err != nil {
		return c, nil, farewell, err
	}
	noWriter, cancel := context.WithCancel(context.Background())
	cancel()
	farewell, err = c.read(noWriter, nil, func(kind brokerlink.EventKind, _ uint16, content []byte) error {
		if kind == brokerlink.Publish {
			messages = append(messages, content)
		}
		return nil
	})
	return c, messages, farewell, err
}

var badInputs = map[string]struct {
	input string
	code  byte
}{
	"an unknown version":          {"\x10\x0d\x00\x04MQTT\x06\x02\x00\x00\x00\x01a", 0x84},
	"a lasting session, no id":    {"\x10\x0c\x00\x04MQTT\x04\x00\x00\x00\x00\x00", 0x85},
	"a second CONNECT":            {connect4 + connect4, 0x82},
	"a SUBSCRIBE cut short":       {connect5 + "\x82\x06\x00\x01\x00\x00\x01a", 0x81},
	"a SUBSCRIBE without filters": {connect4 + "\x82\x02\x00\x01", 0x82},
	"a length of five bytes":      {connect4 + "\x30\x80\x80\x80\x80\x00", 0x81},
	"a packet of 200 MB":          {connect4 + "\x30\xff\xff\xff\x5f", 0x95},
	"a topic that is not text":    {connect4 + "\x30\x03\x00\x01\xff", 0x81},
	"an alias that was never set": {connect5 + "\x30\x06\x00\x00\x03\x23\x00\x01", 0x82},
	"an alias out of range":       {connect5 + "\x30\x07\x00\x01a\x03\x23\x00\x11", 0x94},
	"a packet of the server's":    {connect4 + "\xd0\x00", 0x82},
}

func TestABadPacketEndsTheConnectionWithItsReason(t *testing.T) {
	for name, bad := range badInputs {
		_, messages, farewell, err := converse(bad.input)
		if code, _ := errors.AsType[packets.Code](err); code.Code != bad.code || len(messages) > 0 || farewell.Orderly {
			t.Errorf("%s: got %#x (%v), want %#x", name, code.Code, err, bad.code)
		}
	}
}

func TestOnlyAPlainDisconnectWithdrawsTheWill(t *testing.T) {
	for disconnect, orderly := range map[string]bool{"\xe0\x00": true, "\xe0\x01\x00": true, "\xe0\x01\x04": false, "\xe0\x02\x04\x00": false} {
		if _, _, farewell, err := converse(connect5 + disconnect); err != nil || farewell.Orderly != orderly {
			t.Errorf("%q gave %+v and %v", disconnect, farewell, err)
		}
	}
}

func FuzzWhatAClientPublishesIsDeliveredUnchanged(f *testing.F) {
	f.Add(connect4 + "\x33\x07\x00\x01a\x00\x01on\xc0\x00")
	f.Add(connect5 + "\x30\x14\x00\x01a\x0e\x02\x00\x00\x00\x09\x01\x01\x26\x00\x01k\x00\x01von")
	for _, bad := range badInputs {
		f.Add(bad.input)
	}
	f.Fuzz(func(t *testing.T, input string) {
		c, messages, _, _ := converse(input)
		for _, encoded := range messages {
			m, _ := brokerlink.DecodeMessage(encoded)
			w := writer{conn: c, send: func(brokerlink.EventKind, uint16, []byte) error { return nil }}
			err := w.obeyAll([]brokerlink.Order{{Kind: brokerlink.Deliver, Packet: 1, QoS: m.QoS, Retain: m.Retain, Lifetime: m.Lifetime, Message: encoded}})
			var pk packets.Packet
			if err := errors.Join(err, readPacket(bufio.NewReader(&c.socket.(*recorder).written), c.version, 2*maxPacketBytes, &pk, nil)); err != nil {
				t.Fatal(err)
			}
			if got := encodeMessage(pk.TopicName, pk.Payload, pk.FixedHeader.Qos, pk.FixedHeader.Retain, &pk.Properties); !bytes.Equal(got, encoded) {
				t.Fatalf("%q was delivered as %q", encoded, got)
			}
		}
	})
}

package mqttclient

import (
	"context"
	"net"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"
)

func TestAPanicOverAMessageEndsOnlyTheConnection(t *testing.T) {
	near, far := net.Pipe()
	go func() {
		for p, err := packets.ReadPacket(far); err == nil; p, err = packets.ReadPacket(far) {
			if p.Type == packets.CONNECT {
				_, _ = (&packets.Connack{Properties: &packets.Properties{}}).WriteTo(far)
				_, _ = (&packets.Publish{Topic: "a", Payload: []byte("b"), Properties: &packets.Properties{}}).WriteTo(far)
			}
		}
	}()
	c, err := Connect(t.Context(), Options{
		ID: "it", Dial: func(context.Context) (net.Conn, error) { return near, nil },
		Receive: func(*Message, func()) { panic("on purpose") },
	})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if <-c.life.Done(); !strings.Contains(c.Err().Error(), "panic: on purpose") {
		t.Error(c.Err())
	}
}

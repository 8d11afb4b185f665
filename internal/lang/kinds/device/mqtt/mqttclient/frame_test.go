package mqttclient

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"testing"
	"testing/synctest"

	"github.com/eclipse/paho.golang/packets"
)

func TestAMessagesPropertiesAreLeftOutButForItsFirstIdentifier(t *testing.T) {
	// Topic a, number 7, a user property, identifier 2, identifier 300, and payload x.
	packet := []byte{0x32, 19, 0, 1, 'a', 0, 7, 12, 38, 0, 1, 'k', 0, 1, 'v', 11, 2, 11, 0xac, 2, 'x'}
	frame, err := version5.readFrame(bufio.NewReader(bytes.NewReader(packet)), maxHeaders)
	if want := []byte{0x32, 9, 0, 1, 'a', 0, 7, 2, 11, 2, 'x'}; err != nil || !bytes.Equal(frame.Bytes(), want) {
		t.Fatalf("got %q: %v", frame, err)
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte{0x32, 9, 0, 1, 'a', 0, 7, 2, 11, 2, 'x', 0xd0, 0})
	f.Add([]byte{0x30, 11, 0, 1, 'a', 7, 1, 1, 2, 0, 0, 0, 9})
	f.Fuzz(func(t *testing.T, data []byte) {
		source := bytes.NewReader(data)
		r := bufio.NewReader(source)
		if _, err := version5.readFrame(r, maxHeaders); err != nil {
			return
		}
		size, width := binary.Uvarint(data[1:])
		if read := len(data) - source.Len() - r.Buffered(); read != 1+width+int(size) {
			t.Fatalf("it read %d bytes of a packet of %d", read, 1+width+int(size))
		}
	})
}

func TestADroppedAnswerIsNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		go func() {
			for p, err := packets.ReadPacket(far); err == nil; p, err = packets.ReadPacket(far) {
				switch p.Content.(type) {
				case *packets.Connect:
					_, _ = (&packets.Connack{Properties: &packets.Properties{}}).WriteTo(far)
				case *packets.Unsubscribe:
					_, _ = (&packets.Unsuback{PacketID: p.PacketID(), Reasons: []byte{0}, Properties: &packets.Properties{}}).WriteTo(far)
				}
			}
		}()
		c, err := Connect(t.Context(), Options{ID: "it", Lossy: true, Dial: func(context.Context) (net.Conn, error) { return near, nil }})
		if err == nil {
			err = c.Ping(t.Context())
		}
		if !errors.Is(err, ErrDropped) {
			t.Fatal(err)
		}
	})
}

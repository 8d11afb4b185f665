package broker

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

func TestAMosquittoThatBridgesToTheBodyGetsNoEcho(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	house := ConnectWire(t, h.Addr, &packets.Connect{})
	house.Subscribe("shed/#", 0)
	house.Publish("mode", "home", true)
	shed := testbroker.Start(t, "connection house", "address "+h.Addr, "topic # both 1", "restart_timeout 1")
	inShed := func() *WireClient {
		c := ConnectWire(t, shed.URL[len("mqtt://"):], &packets.Connect{CleanStart: true})
		c.Subscribe("#", 0)
		return c
	}
	lamp := inShed()
	lamp.Expect("mode", "home")
	shed.Publish("shed/lamp", "toggle", false)
	house.Expect("shed/lamp", "toggle")
	house.Publish("mode", "away", true)
	lamp.Expect("shed/lamp", "toggle")
	lamp.Expect("mode", "away")
	inShed().Expect("mode", "away")
}

func TestOldAndCarelessDevicesAreServedOrReported(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	const v31, v311, accepted = "\x10\x0f\x00\x06MQIsdp\x03\x02\x00\x3c\x00\x01a", "\x10\x0d\x00\x04MQTT\x04\x02\x00\x3c\x00\x01", "\x20\x02\x00\x00"
	for _, c := range []struct{ name, says, hears, report string }{
		{name: "a repeated PUBREL of 3.1", says: v31 + "\x6a\x02\x00\x07", hears: "\x70\x02\x00\x07"},
		{name: "a repeated SUBSCRIBE of 3.1", says: v31 + "\x8a\x06\x00\x07\x00\x01t\x01", hears: "\x90\x03\x00\x07\x01"},
		{name: "a repeated UNSUBSCRIBE of 3.1", says: v31 + "\xaa\x05\x00\x07\x00\x01t", hears: "\xb0\x02\x00\x07"},
		{name: "a # in a topic", says: v311 + "b\x32\x0b\x00\x07lamp #1\x00\x07", hears: "\x40\x02\x00\x07", report: "lamp #1"},
		{name: "a topic in Latin-1", says: v311 + "c\x32\x09\x00\x05k\xfcche\x00\x07", report: "broke MQTT's rules"},
	} {
		t.Run(c.name, func(t *testing.T) {
			conn, err := net.Dial("tcp", h.Addr)
			Must(t, err)
			defer conn.Close()
			Must(t, conn.SetDeadline(time.Now().Add(Patience)))
			_, err = io.WriteString(conn, c.says)
			Must(t, err)
			heard := make([]byte, len(accepted+c.hears))
			if _, err := io.ReadFull(conn, heard); err != nil || string(heard) != accepted+c.hears {
				t.Fatalf("it got %x and %v", heard, err)
			}
			if c.report != "" {
				Expect(t, 0, c.report, "", "recv", "errors", "--count", "1", "--dir", h.Dir)
			}
		})
	}
}

func TestTheConnectsThatOnlyTheOldestMQTTAllowsAreAccepted(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	for name, c := range map[string]struct{ flags, texts string }{
		"no user":                 {"\x82", ""},
		"neither text":            {"\xc2", ""},
		"no password":             {"\xc2", "\x00\x01u"},
		"a QoS without a will":    {"\x0a", ""},
		"retained without a will": {"\x22", ""},
	} {
		conn, err := net.Dial("tcp", h.Addr)
		Must(t, err)
		Must(t, conn.SetDeadline(time.Now().Add(Patience)))
		content := "\x00\x06MQIsdp\x03" + c.flags + "\x00\x3c\x00\x01a" + c.texts
		_, err = conn.Write(append([]byte{0x10, byte(len(content))}, content...))
		Must(t, err)
		heard := make([]byte, 4)
		if _, err := io.ReadFull(conn, heard); err != nil || string(heard) != "\x20\x02\x00\x00" {
			t.Errorf("%s got %x and %v", name, heard, err)
		}
		conn.Close()
	}
}

package broker

import (
	"fmt"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// The host is paused while each sensor speaks, so it always finds that the sensor has hung up.
func TestAMessageThatFollowsItsConnectAtOnceIsPublished(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	panel := ConnectWire(t, h.Addr, Lasting("panel"))
	panel.Subscribe("t", 0)
	const connect, subscribe, disconnect = "\x10\x0d\x00\x04MQTT\x04%c\x00\x3c\x00\x01s", "\x82\x06\x00\x07\x00\x01u\x00", "\xe0\x00"
	const stays, clean = 0, 2
	for _, c := range []struct {
		flags         byte
		says, arrives string
	}{
		{stays, "\x30\x04\x00\x01ta", "a"},
		{stays, "\x32\x06\x00\x01t\x00\x01b", "b"},
		{clean, subscribe + "\x30\x04\x00\x01tc", "c"},
		{stays, "\x34\x06\x00\x01t\x00\x01x", "x"},
		// It still has that message of QoS 2, and repeats it.
		{stays, "\x3c\x06\x00\x01t\x00\x01x" + "\x30\x04\x00\x01td", "d"},
	} {
		h.Signal(syscall.SIGSTOP)
		conn, err := net.Dial("tcp", h.Addr)
		Must(t, err)
		_, err = io.WriteString(conn, fmt.Sprintf(connect, c.flags)+c.says+disconnect)
		Must(t, err)
		Must(t, conn.Close())
		h.Signal(syscall.SIGCONT)
		panel.Expect("t", c.arrives)
	}
	panel.ExpectNoMore()
}

// sayHastily has the lasting client "s" connect, publish two characters to "t" and hang up, all at once.
func sayHastily(t *testing.T, addr, payload string) {
	t.Helper()
	conn, err := net.Dial("tcp", addr)
	Must(t, err)
	_, err = io.WriteString(conn, "\x10\x0d\x00\x04MQTT\x04\x00\x00\x3c\x00\x01s"+"\x30\x05\x00\x01t"+payload+"\xe0\x00")
	Must(t, err)
	Must(t, conn.Close())
}

func TestAHastyClientsConnectionsToOneHostKeepTheirOrder(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	panel := ConnectWire(t, h.Addr, Lasting("panel"))
	panel.Subscribe("t", 0)
	const count = 60
	h.Signal(syscall.SIGSTOP)
	for n := range count {
		sayHastily(t, h.Addr, fmt.Sprintf("%02d", n))
	}
	h.Signal(syscall.SIGCONT)
	for n := range count {
		panel.Expect("t", fmt.Sprintf("%02d", n))
	}
}

func TestAHastyMessageAtAPausedHostDoesNotFollowALaterOne(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := OpenBrokerHosts(t, 3)
	hosts[2].Signal(syscall.SIGSTOP)
	panel := ConnectWire(t, hosts[0].Addr, Lasting("panel"))
	panel.Subscribe("t", 0)
	sayHastily(t, hosts[2].Addr, "on")
	time.Sleep(2 * time.Second) // The device's patience.
	device := ConnectWire(t, hosts[0].Addr, Lasting("s"))
	device.Publish("t", "off", false)
	panel.Expect("t", "off")
	hosts[2].Signal(syscall.SIGCONT)
	Expect(t, 0, "had connected again", "", "recv", "errors", "--count", "1", "--dir", hosts[0].Dir)
	device.Publish("t", "still here", false)
	panel.Expect("t", "still here")
}

func TestAConnectionThatWasLeftOpenAtAPausedHostDoesNotFollowALaterOne(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := OpenBrokerHosts(t, 3)
	hosts[2].Signal(syscall.SIGSTOP)
	panel := ConnectWire(t, hosts[0].Addr, Lasting("panel"))
	panel.Subscribe("t", 0)
	left := DialWire(t, hosts[2].Addr, Lasting("s"))
	left.Send(&packets.Publish{Topic: "t", Payload: []byte("on")})
	time.Sleep(2 * time.Second) // The device restarts.
	device := ConnectWire(t, hosts[0].Addr, Lasting("s"))
	hosts[2].Signal(syscall.SIGCONT)
	if code := NextPacket[*packets.Connack](left).ReasonCode; code == 0 {
		t.Fatal("the old connection took over")
	}
	device.Publish("t", "off", false)
	panel.Expect("t", "off")
	Expect(t, 0, "had connected again", "", "recv", "errors", "--count", "1", "--dir", hosts[0].Dir)
}

func TestAHastyMessageOfQoS2ThatWasAtOnceCompletedElsewhereCountsOnce(t *testing.T) {
	t.Parallel()
	completeElsewhere(t, true)
}

func TestAHastyMessageOfQoS2CountsOnceThoughItsSocketStaysOpen(t *testing.T) {
	t.Parallel()
	completeElsewhere(t, false)
}

func completeElsewhere(t *testing.T, closes bool) {
	hosts := OpenBrokerHosts(t, 3)
	hosts[2].Signal(syscall.SIGSTOP)
	panel := ConnectWire(t, hosts[0].Addr, Lasting("panel"))
	panel.Subscribe("t", 0)
	press := &packets.Publish{Topic: "t", QoS: 2, PacketID: 1, Payload: []byte("press")}
	left := DialWire(t, hosts[2].Addr, Lasting("s"))
	if left.Send(press); closes {
		Must(t, left.Conn.Close())
	}
	device := ConnectWire(t, hosts[0].Addr, Lasting("s"))
	press.Duplicate = true
	device.Send(press)
	NextPacket[*packets.Pubrec](device)
	device.Send(&packets.Pubrel{PacketID: 1})
	NextPacket[*packets.Pubcomp](device)
	panel.Expect("t", "press")
	hosts[2].Signal(syscall.SIGCONT)
	// The broker knows which connection was later only if they came over 50 ms apart.
	report := Expect(t, 0, "dropped a connection", "", "recv", "errors", "--count", "1", "--dir", hosts[0].Dir)
	if !strings.Contains(report, "had connected again") && !strings.Contains(report, "cannot be shown to be newer") {
		t.Errorf("the report is %s", report)
	}
	panel.ExpectNoMore()
}

package main

import (
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
)

// The host is paused while each sensor speaks, so it always finds that the sensor has hung up.
func TestAMessageThatFollowsItsConnectAtOnceIsPublished(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	panel := connectWire(t, h.addr, lasting("panel"))
	panel.subscribe("t", 0)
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
		h.signal(syscall.SIGSTOP)
		conn, err := net.Dial("tcp", h.addr)
		must(t, err)
		_, err = io.WriteString(conn, fmt.Sprintf(connect, c.flags)+c.says+disconnect)
		must(t, err)
		must(t, conn.Close())
		h.signal(syscall.SIGCONT)
		panel.expect("t", c.arrives)
	}
	panel.expectNoMore()
}

// sayHastily has the lasting client "s" connect, publish two characters to "t" and hang up, all at once.
func sayHastily(t *testing.T, addr, payload string) {
	t.Helper()
	conn, err := net.Dial("tcp", addr)
	must(t, err)
	_, err = io.WriteString(conn, "\x10\x0d\x00\x04MQTT\x04\x00\x00\x3c\x00\x01s"+"\x30\x05\x00\x01t"+payload+"\xe0\x00")
	must(t, err)
	must(t, conn.Close())
}

func TestAHastyClientsConnectionsToOneHostKeepTheirOrder(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	panel := connectWire(t, h.addr, lasting("panel"))
	panel.subscribe("t", 0)
	const count = 60
	h.signal(syscall.SIGSTOP)
	for n := range count {
		sayHastily(t, h.addr, fmt.Sprintf("%02d", n))
	}
	h.signal(syscall.SIGCONT)
	for n := range count {
		panel.expect("t", fmt.Sprintf("%02d", n))
	}
}

func TestAHastyMessageAtAPausedHostDoesNotFollowALaterOne(t *testing.T) {
	t.Parallel()
	hosts := openBrokerHosts(t, 3)
	hosts[2].signal(syscall.SIGSTOP)
	panel := connectWire(t, hosts[0].addr, lasting("panel"))
	panel.subscribe("t", 0)
	sayHastily(t, hosts[2].addr, "on")
	time.Sleep(2 * time.Second) // The device's patience.
	device := connectWire(t, hosts[0].addr, lasting("s"))
	device.publish("t", "off", false)
	panel.expect("t", "off")
	hosts[2].signal(syscall.SIGCONT)
	expect(t, 0, "had connected again", "", "recv", "errors", "--count", "1", "--dir", hosts[0].dir)
	device.publish("t", "still here", false)
	panel.expect("t", "still here")
}

func TestAConnectionThatWasLeftOpenAtAPausedHostDoesNotFollowALaterOne(t *testing.T) {
	t.Parallel()
	hosts := openBrokerHosts(t, 3)
	hosts[2].signal(syscall.SIGSTOP)
	panel := connectWire(t, hosts[0].addr, lasting("panel"))
	panel.subscribe("t", 0)
	left := dialWire(t, hosts[2].addr, lasting("s"))
	left.send(&packets.Publish{Topic: "t", Payload: []byte("on")})
	time.Sleep(2 * time.Second) // The device restarts.
	device := connectWire(t, hosts[0].addr, lasting("s"))
	hosts[2].signal(syscall.SIGCONT)
	if code := nextPacket[*packets.Connack](left).ReasonCode; code == 0 {
		t.Fatal("the old connection took over")
	}
	device.publish("t", "off", false)
	panel.expect("t", "off")
	expect(t, 0, "had connected again", "", "recv", "errors", "--count", "1", "--dir", hosts[0].dir)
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
	hosts := openBrokerHosts(t, 3)
	hosts[2].signal(syscall.SIGSTOP)
	panel := connectWire(t, hosts[0].addr, lasting("panel"))
	panel.subscribe("t", 0)
	press := &packets.Publish{Topic: "t", QoS: 2, PacketID: 1, Payload: []byte("press")}
	left := dialWire(t, hosts[2].addr, lasting("s"))
	if left.send(press); closes {
		must(t, left.conn.Close())
	}
	device := connectWire(t, hosts[0].addr, lasting("s"))
	press.Duplicate = true
	device.send(press)
	nextPacket[*packets.Pubrec](device)
	device.send(&packets.Pubrel{PacketID: 1})
	nextPacket[*packets.Pubcomp](device)
	panel.expect("t", "press")
	hosts[2].signal(syscall.SIGCONT)
	expect(t, 0, "had connected again", "", "recv", "errors", "--count", "1", "--dir", hosts[0].dir)
	panel.expectNoMore()
}

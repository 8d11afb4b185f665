package main

import (
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"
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
		// A lasting session still has its message of QoS 2, and may have sent it elsewhere since.
		{stays, "\x34\x06\x00\x01t\x00\x01x" + "\x30\x04\x00\x01td", "d"},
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

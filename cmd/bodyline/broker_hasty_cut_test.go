package main

import (
	"io"
	"net"
	"syscall"
	"testing"
	"time"
)

// journal/bugs/broker-hasty-in-a-cut.md
func TestAHastyMessageOutlastsItsHostsWaitForALeader(t *testing.T) {
	t.Parallel()
	hosts := openBrokerHosts(t, 3)
	for _, h := range hosts[:2] {
		h.signal(syscall.SIGSTOP)
	}
	conn, err := net.Dial("tcp", hosts[2].addr)
	must(t, err)
	_, err = io.WriteString(conn, "\x10\x0d\x00\x04MQTT\x04\x02\x00\x3c\x00\x01s"+"\x31\x05\x00\x01ton"+"\xe0\x00") // It is retained.
	must(t, err)
	must(t, conn.Close())
	time.Sleep(6 * time.Second)
	for _, h := range hosts[:2] {
		h.signal(syscall.SIGCONT)
	}
	panel := connectWire(t, hosts[2].addr, lasting("panel"))
	panel.subscribe("+", 0)
	time.Sleep(time.Second)
	connectWire(t, hosts[2].addr, lasting("other")).publish("u", "later", false)
	panel.expect("t", "on")
}

package main

import (
	"net"
	"testing"
)

// journal/bugs/removed-host-keeps-devices.md
func TestARemovedHostSendsItsDevicesAway(t *testing.T) {
	t.Parallel()
	hosts := openBrokerHosts(t, 3)
	removed := hosts[2]
	lamp := connectWire(t, removed.addr, lasting("lamp"))
	succeed(t, "remove", removed.name, "--shrink", "--dir", hosts[0].dir)
	lamp.expectClosed()

	conn, err := net.Dial("tcp", removed.addr)
	must(t, err)
	defer conn.Close()
	(&wireClient{t: t, conn: conn}).expectClosed()
}

package broker

import (
	"net"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/removed-host-keeps-devices.md
func TestARemovedHostSendsItsDevicesAway(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := OpenBrokerHosts(t, 3)
	removed := hosts[2]
	lamp := ConnectWire(t, removed.Addr, Lasting("lamp"))
	Succeed(t, "remove", removed.Name, "--shrink", "--dir", hosts[0].Dir)
	lamp.ExpectClosed()

	conn, err := net.Dial("tcp", removed.Addr)
	Must(t, err)
	defer conn.Close()
	(&WireClient{T: t, Conn: conn}).ExpectClosed()
}

package broker

import (
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// sayOnAndGo has the client "s" connect, retain "on" at "t" and hang up, all at once.
func sayOnAndGo(t *testing.T, addr string) {
	conn, err := net.Dial("tcp", addr)
	Must(t, err)
	_, err = io.WriteString(conn, "\x10\x0d\x00\x04MQTT\x04\x02\x00\x3c\x00\x01s"+"\x31\x05\x00\x01ton"+"\xe0\x00")
	Must(t, err)
	Must(t, conn.Close())
}

// journal/bugs/broker-hasty-in-a-cut.md
func TestAHastyMessageOutlastsItsHostsWaitForALeader(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := OpenBrokerHosts(t, 3)
	for _, h := range hosts[:2] {
		h.Signal(syscall.SIGSTOP)
	}
	sayOnAndGo(t, hosts[2].Addr)
	time.Sleep(6 * time.Second)
	for _, h := range hosts[:2] {
		h.Signal(syscall.SIGCONT)
	}
	panel := ConnectWire(t, hosts[2].Addr, Lasting("panel"))
	panel.Subscribe("+", 0)
	time.Sleep(time.Second)
	ConnectWire(t, hosts[2].Addr, Lasting("other")).Publish("u", "later", false)
	panel.Expect("t", "on")
}

// The outage counts for less than it lasted, so only the third host's disk shows that its connection is the later one.
// See journal/bugs/broker-refuses-after-power-cut.md.
func TestAHastyMessageCountsIfItsHostsDiskHadTheClientsLastConnection(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := OpenBrokerHosts(t, 3)
	ConnectWire(t, hosts[0].Addr, Lasting("s"))
	time.Sleep(100 * time.Millisecond) // The third disk may be the last to have it.
	for _, h := range hosts {
		h.Kill()
	}
	hosts[2].Serve(t)
	sayOnAndGo(t, hosts[2].Addr)
	time.Sleep(time.Second)
	hosts[0].Serve(t)
	hosts[1].Serve(t)
	panel := ConnectWire(t, hosts[0].Addr, Lasting("panel"))
	panel.Subscribe("t", 0)
	panel.Expect("t", "on")
}

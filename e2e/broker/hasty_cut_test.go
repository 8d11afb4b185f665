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

// journal/bugs/broker-hasty-in-a-cut.md
func TestAHastyMessageOutlastsItsHostsWaitForALeader(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := OpenBrokerHosts(t, 3)
	for _, h := range hosts[:2] {
		h.Signal(syscall.SIGSTOP)
	}
	conn, err := net.Dial("tcp", hosts[2].Addr)
	Must(t, err)
	_, err = io.WriteString(conn, "\x10\x0d\x00\x04MQTT\x04\x02\x00\x3c\x00\x01s"+"\x31\x05\x00\x01ton"+"\xe0\x00") // It is retained.
	Must(t, err)
	Must(t, conn.Close())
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

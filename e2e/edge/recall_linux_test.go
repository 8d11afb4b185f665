package edge

import (
	"errors"
	"net"
	"testing"
	"time"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
)

// See journal/bugs/action-outlives-cut.md.
func TestAnActionThatFindsNoRouteIsDiscardedAfterItsLease(t *testing.T) {
	machine, _ := NewNamespace(t)
	t.Parallel()
	machine.Ip(t, "link set lo up", "addr add 192.0.2.1/32 dev lo")
	var server net.Listener
	Must(t, machine.Inside(func() (err error) {
		server, err = net.Listen("tcp", "192.0.2.1:80")
		return err
	}))
	defer server.Close()
	conn, err := machine.Dial("192.0.2.1:80")
	Must(t, err)
	defer conn.Close()

	machine.Ip(t, "addr del 192.0.2.1/32 dev lo") // as when Wi-Fi drops
	defer device.Recall(conn, func() error { return errors.New("lapsed") }, time.Hour)()
	_, err = conn.Write([]byte("on"))
	Must(t, err)
	Eventually(t, "the connection closed, so that the kernel no longer holds the action", func() bool {
		return errors.Is(conn.SetDeadline(time.Time{}), net.ErrClosed)
	})
}

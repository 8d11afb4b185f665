package broker

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"golang.org/x/sys/unix"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
)

// setLink has a client's kernel drop all that comes to it, or take it again.
func setLink(t *testing.T, c *WireClient, up bool) {
	kept := map[bool]uint32{true: ^uint32(0)}[up]
	Must(t, device.Control(c.Conn.(*net.TCPConn), func(fd int) error {
		program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET, K: kept}}
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
	}))
}

// See journal/bugs/decided-delivery-outlives-expiry.md.
func TestACommandExpiresBehindItsSubscribersDeadLink(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for qos, report := range []string{"may have missed its last messages at QoS 0", "passed their mqtt_out's expiry"} {
		t.Run(fmt.Sprint("QoS ", qos), func(t *testing.T) {
			t.Parallel()
			h := OpenBrokerHosts(t, 1)[0]
			h.Deploy(expiringLock)
			lock, witness := ConnectWire(t, h.Addr, Lasting("lock")), ConnectWire(t, h.Addr, Lasting("witness"))
			lock.Subscribe("lock", byte(qos))
			witness.Subscribe("lock", 0)
			setLink(t, lock, false)
			phone := ConnectWire(t, h.Addr, &packets.Connect{})
			phone.Publish("phone", "unlock", false)
			witness.Expect("lock", "unlock")
			time.Sleep(5500 * time.Millisecond) // The command expires meanwhile.
			setLink(t, lock, true)

			lock.Send(&packets.Pingreq{})
			Must(t, lock.Conn.SetReadDeadline(time.Now().Add(Patience)))
			if first, err := packets.ReadPacket(lock.Conn); err == nil && first.Type == packets.PUBLISH {
				t.Fatalf("after its expiry, the lock hears %q", first.Content.(*packets.Publish).Payload)
			}
			lock = ConnectWire(t, h.Addr, Lasting("lock"))
			phone.Publish("phone", "lock", false)
			lock.Expect("lock", "lock")
			witness.Expect("lock", "lock") // It has the first command, and so has kept its connection.
			Expect(t, 0, report, "", "recv", "errors", "--count", "1", "--dir", h.Dir)
		})
	}
}

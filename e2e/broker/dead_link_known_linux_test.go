package broker

import (
	"net"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"golang.org/x/sys/unix"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
)

// See journal/bugs/decided-delivery-outlives-expiry.md.
func TestACommandExpiresBehindItsSubscribersDeadLink(t *testing.T) {
	testkit.Long(t)
	const late = "after its expiry, the lock hears"
	if t.Parallel(); known.Bug(t, late) {
		return
	}
	h := OpenBrokerHosts(t, 1)[0]
	h.Deploy(expiringLock)
	lock, witness := ConnectWire(t, h.Addr, Lasting("lock")), ConnectWire(t, h.Addr, Lasting("witness"))
	lock.Subscribe("lock", 1)
	witness.Subscribe("lock", 0)
	filter := func(kept uint32) {
		Must(t, device.Control(lock.Conn.(*net.TCPConn), func(fd int) error {
			program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET, K: kept}}
			return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
		}))
	}
	filter(0)
	ConnectWire(t, h.Addr, &packets.Connect{}).Publish("phone", "unlock", false)
	witness.Expect("lock", "unlock")
	time.Sleep(5500 * time.Millisecond) // The command expires meanwhile.
	filter(^uint32(0))

	lock.Send(&packets.Pingreq{})
	Must(t, lock.Conn.SetReadDeadline(time.Now().Add(Patience)))
	if first, err := packets.ReadPacket(lock.Conn); err == nil && first.Type == packets.PUBLISH {
		t.Errorf("%s %q", late, first.Content.(*packets.Publish).Payload)
	}
}

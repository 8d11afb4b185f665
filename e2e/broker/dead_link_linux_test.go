package broker

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"golang.org/x/sys/unix"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
)

// See journal/bugs/decided-delivery-outlives-expiry.md.

// setLink has a client's kernel drop all that comes to it, or take it again.
func setLink(t *testing.T, c *WireClient, up bool) {
	kept := map[bool]uint32{true: ^uint32(0)}[up]
	Must(t, device.Control(c.Conn.(*net.TCPConn), func(fd int) error {
		program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET, K: kept}}
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
	}))
}

// linkedDoor has a lock, and a witness on a working link.
type linkedDoor struct {
	*testing.T
	host                 *BrokerHost
	lock, witness, phone *WireClient
	qos                  byte
	lasting              bool
}

func newLinkedDoor(t *testing.T, qos byte, lasting bool, more string) *linkedDoor {
	testkit.Long(t)
	t.Parallel()
	d := &linkedDoor{T: t, host: OpenBrokerHosts(t, 1)[0], qos: qos, lasting: lasting}
	d.host.Deploy(more + expiringLock)
	d.connectLock()
	if lasting {
		d.lock.Subscribe("lock/#", qos)
	}
	d.witness, d.phone = ConnectWire(t, d.host.Addr, Lasting("witness")), ConnectWire(t, d.host.Addr, &packets.Connect{})
	d.witness.Subscribe("lock", 0)
	return d
}

func (d *linkedDoor) connectLock() {
	if d.lasting {
		d.lock = ConnectWire(d.T, d.host.Addr, Lasting("lock"))
		return
	}
	d.lock = ConnectWire(d.T, d.host.Addr, &packets.Connect{ClientID: "lock", CleanStart: true})
	d.lock.Subscribe("lock/#", d.qos)
}

// command returns once the lock's host has it.
func (d *linkedDoor) command(text string) {
	d.phone.Publish("phone", text, false)
	d.witness.Expect("lock", text)
}

func (d *linkedDoor) expectReport(cause string) {
	Expect(d.T, 0, `the last \"unlock\" to \"lock\", because they passed their mqtt_out's expiry `+cause, "", "recv", "errors", "--count", "1", "--dir", d.host.Dir)
}

func TestACommandExpiresBehindItsSubscribersDeadLink(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		qos     byte
		lasting bool
	}{"clean at QoS 0": {0, false}, "clean at QoS 1": {1, false}, "lasting at QoS 1": {1, true}} {
		t.Run(name, func(t *testing.T) {
			d := newLinkedDoor(t, c.qos, c.lasting, "")
			time.Sleep(time.Second) // The lock's kernel acknowledges its SUBACK.
			setLink(t, d.lock, false)
			d.command("unlock")
			for n := range 4 {
				d.phone.Publish("lock/bell", fmt.Sprint(n), false)
			}
			time.Sleep(5500 * time.Millisecond) // The command expires meanwhile.
			setLink(t, d.lock, true)

			d.lock.Send(&packets.Pingreq{})
			Must(t, d.lock.Conn.SetReadDeadline(time.Now().Add(Patience)))
			if first, err := packets.ReadPacket(d.lock.Conn); err == nil {
				t.Fatalf("after the command's expiry, the lock hears %v", first)
			}
			d.connectLock()
			for n := range 4 {
				d.lock.Expect("lock/bell", fmt.Sprint(n))
			}
			d.command("lock")
			d.lock.Expect("lock", "lock")
			d.expectReport("unconfirmed, so its connection was reset; it may have got them")
		})
	}
}

func TestACommandThatExpiresBehindEarlierBytesCostsNoConnection(t *testing.T) {
	t.Parallel()
	for name, ahead := range map[string]string{"a dead link": "ring", "a subscriber that does not read": strings.Repeat("x", 1<<20)} {
		t.Run(name, func(t *testing.T) {
			d := newLinkedDoor(t, 1, false, "")
			setLink(t, d.lock, len(ahead) > 4)
			d.phone.Publish("lock/bell", ahead, false)
			time.Sleep(time.Second) // It gets a write of its own.
			d.command("unlock")
			d.phone.Publish("lock/bell", "later", false)
			time.Sleep(5500 * time.Millisecond)
			setLink(t, d.lock, true)
			d.lock.Expect("lock/bell", ahead)
			d.lock.Expect("lock/bell", "later")
			d.command("lock")
			d.lock.Expect("lock", "lock")
			d.expectReport("")
		})
	}
}

func TestFreshCommandsAmongOtherMessagesAllArriveInOrder(t *testing.T) {
	d := newLinkedDoor(t, 0, false, "")
	for n := range 100 {
		d.command(fmt.Sprint(n))
		picture := fmt.Sprint(n, strings.Repeat("x", n*n*5))
		d.phone.Publish("lock/picture", picture, false)
		d.lock.Expect("lock", fmt.Sprint(n))
		d.lock.Expect("lock/picture", picture)
	}
}

// See journal/bugs/recall-harms-other-messages.md, for this test and the next.
func TestAMessageThatComesWithACommandOutlastsADeadLink(t *testing.T) {
	d := newLinkedDoor(t, 0, false, `mqtt_out "bell" {
	  from  = phone
	  topic = "lock/bell"
	}
	`)
	time.Sleep(time.Second) // The lock's kernel acknowledges its SUBACK.
	setLink(t, d.lock, false)
	d.command("unlock")
	time.Sleep(5500 * time.Millisecond)
	setLink(t, d.lock, true)

	d.lock.Send(&packets.Pingreq{})
	Must(t, d.lock.Conn.SetReadDeadline(time.Now().Add(Patience)))
	first, err := packets.ReadPacket(d.lock.Conn)
	if err != nil { // The command went first.
		d.connectLock()
		d.lock.Expect("lock/bell", "unlock")
	} else if p, ok := first.Content.(*packets.Publish); !ok || p.Topic != "lock/bell" {
		t.Fatalf("the lock hears %v", first)
	}
}

func TestALockThatMissedAResetLearnsOfItWhenItsLinkReturns(t *testing.T) {
	d := newLinkedDoor(t, 1, false, "")
	time.Sleep(time.Second) // The lock's kernel acknowledges its SUBACK.
	setLink(t, d.lock, false)
	d.command("unlock")
	d.expectReport("unconfirmed")
	time.Sleep(time.Second) // The reset is lost meanwhile.
	setLink(t, d.lock, true)
	Must(t, d.lock.Conn.SetReadDeadline(time.Now().Add(3*time.Second)))
	if _, err := packets.ReadPacket(d.lock.Conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the lock still waits on a connection that its host has reset")
	}
}

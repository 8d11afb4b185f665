package address

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// overhearARP returns a function that counts the packets, since its last call, in which a machine has told m that it has the address.
func overhearARP(m Machine, speaker Machine) (claims func() int) {
	var hardware net.HardwareAddr
	Must(m.T, speaker.Inside(func() error {
		device, err := net.InterfaceByName("eth0")
		if err == nil {
			hardware = device.HardwareAddr
		}
		return err
	}))
	var fd int
	Must(m.T, m.Inside(func() (err error) {
		protocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ARP))
		fd, err = unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, int(protocol))
		return os.NewSyscallError("socket", err)
	}))
	m.T.Cleanup(func() { unix.Close(fd) })
	claim := slices.Concat(hardware, netip.MustParseAddr(OneAddress).AsSlice())
	return func() (count int) {
		for packet := make([]byte, 28); ; {
			if _, err := unix.Read(fd, packet); err != nil {
				return count
			}
			if bytes.Equal(packet[8:18], claim) {
				count++
			}
		}
	}
}

// One word from it would turn the devices to its kernel, which would reset their connections to the new owner.
func TestAFormerOwnerWakesInSilence(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := NewThreeHosts(t, func(m Machine) []string {
		m.Ask("sh", "-c", "echo 1 > /proc/sys/net/ipv4/conf/all/arp_ignore") // Whatever is said is then the host's own.
		return ServingMQTT(m)
	})
	h.Hosts[0].Do("set", "address", OneNetwork)
	former, _ := h.AwaitOwner()
	lamp := h.Plug("lamp", "192.0.2.102")
	claims := overhearARP(lamp, former)

	_, wake := h.Lose(former, "pause")
	Eventually(t, "the host paused", func() bool {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", former.Host.Cmd.Process.Pid))
		return err == nil && bytes.Contains(status, []byte("(stopped)"))
	})
	conn, err := lamp.Dial(OneAddress + ":1883") // Its question waits in the paused host's socket, and the next owner answers.
	Must(t, err)
	defer conn.Close()
	time.Sleep(300 * time.Millisecond) // This is well within its lease.
	claims()
	wake()
	if owner, _ := h.AwaitOwner(); owner.Name != former.Name {
		if count := claims(); count > 0 {
			t.Fatalf("%s has the address, and %s claimed it in %d packets", owner.Name, former.Name, count)
		}
	}
}

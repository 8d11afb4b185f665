package main

import (
	"errors"
	"flag"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	paho "github.com/eclipse/paho.mqtt.golang"
	"github.com/eclipse/paho.mqtt.golang/packets"
	"golang.org/x/sys/unix"
)

// This is a trial of taking over a device's TCP connection with TCP_REPAIR, in place of resetting it. Two small
// stand-ins for hosts serve a real client. See journal/address.md.

var takeovers = flag.Int("takeovers", 0, "try so many takeovers of a TCP connection in each state")

// frozen is what would be saved in the log for a connection.
type frozen struct {
	local, remote netip.AddrPort
	sent, taken   int
	stamp         int
	stampedAt     time.Time
}

const receiveQueue, sendQueue = 1, 2

func freeze(conn *net.TCPConn) (f frozen, err error) {
	f.local, f.remote = conn.LocalAddr().(*net.TCPAddr).AddrPort(), conn.RemoteAddr().(*net.TCPAddr).AddrPort()
	raw, err := conn.SyscallConn()
	if err != nil {
		return f, err
	}
	var errs []error
	errs = append(errs, raw.Control(func(fd uintptr) {
		set := func(option, value int) { errs = append(errs, unix.SetsockoptInt(int(fd), unix.SOL_TCP, option, value)) }
		get := func(option int) int {
			value, err := unix.GetsockoptInt(int(fd), unix.SOL_TCP, option)
			errs = append(errs, err)
			return value
		}
		set(unix.TCP_REPAIR, 1)
		set(unix.TCP_REPAIR_QUEUE, sendQueue)
		f.sent = get(unix.TCP_QUEUE_SEQ)
		set(unix.TCP_REPAIR_QUEUE, receiveQueue)
		f.taken, f.stamp, f.stampedAt = get(unix.TCP_QUEUE_SEQ), get(unix.TCP_TIMESTAMP), time.Now()
		set(unix.TCP_REPAIR, unix.TCP_REPAIR_OFF_NO_WP)
	}))
	return f, errors.Join(errs...)
}

func thaw(f frozen) (net.Conn, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "thawed")
	defer file.Close()
	set := func(option, value int) error { return unix.SetsockoptInt(fd, unix.SOL_TCP, option, value) }
	end := func(at netip.AddrPort) *unix.SockaddrInet4 {
		return &unix.SockaddrInet4{Addr: at.Addr().As4(), Port: int(at.Port())}
	}
	err = errors.Join(
		set(unix.TCP_REPAIR, 1), set(unix.TCP_REPAIR_QUEUE, sendQueue), set(unix.TCP_QUEUE_SEQ, f.sent), set(unix.TCP_REPAIR_QUEUE, receiveQueue), set(unix.TCP_QUEUE_SEQ, f.taken),
		unix.Bind(fd, end(f.local)), unix.Connect(fd, end(f.remote)),
		unix.SetsockoptTCPRepairOpt(fd, unix.SOL_TCP, unix.TCP_REPAIR_OPTIONS, []unix.TCPRepairOpt{{Code: unix.TCPOPT_MAXSEG, Val: 1460}, {Code: unix.TCPOPT_TIMESTAMP}}),
		set(unix.TCP_TIMESTAMP, (f.stamp+int(time.Since(f.stampedAt).Milliseconds())+100)&^1), // An older stamp would be dropped, and the lowest bit is a flag.
		set(unix.TCP_REPAIR, 0))
	if err != nil {
		return nil, err
	}
	return net.FileConn(file)
}

func TestTakingOverAConnection(t *testing.T) {
	if *takeovers == 0 {
		t.Skip("this is a trial; give -takeovers 10")
	}
	for _, state := range []string{"idle", "pinged since it was saved", "published to a paused host"} {
		var freezes, times []time.Duration
		outcomes := map[string]int{}
		for range *takeovers {
			t.Run(state, func(t *testing.T) {
				h := &threeHosts{lan: newLAN(t)}
				former, heir := h.plug("former", oneAddress), h.plug("heir", "192.0.2.2")
				former.ip(t, "link set eth0 address 02:00:00:00:00:01")
				var socket net.Listener
				must(t, former.inside(func() (err error) { socket, err = net.Listen("tcp4", ":1883"); return err }))
				defer socket.Close()
				shown := make(chan struct{}, 1)
				lamp := h.newGadget("lamp", h.plug("lamp", "192.0.2.102"), func(paho.Client, paho.Message) { shown <- struct{}{} })
				conn, err := socket.Accept()
				must(t, err)
				defer conn.Close()
				_, err = packets.ReadPacket(conn)
				must(t, errors.Join(err, packets.NewControlPacket(packets.Connack).Write(conn)))
				eventually(t, "a connection", func() bool { return lamp.client.Load() != nil })
				time.Sleep(100 * time.Millisecond)
				began := time.Now()
				saved, err := freeze(conn.(*net.TCPConn))
				must(t, err)
				freezes = append(freezes, time.Since(began))

				switch client := *lamp.client.Load(); state {
				case "pinged since it was saved": // Paho pings only by its own timer, so these two packets stand in.
					client.Publish("a", 0, false, "")
					_, err = packets.ReadPacket(conn)
					must(t, errors.Join(err, packets.NewControlPacket(packets.Pingresp).Write(conn)))
				case "published to a paused host": // Its kernel acknowledges the bytes.
					client.Publish("a", 1, false, "lost")
				}
				time.Sleep(100 * time.Millisecond)
				// The heir takes the former's MAC address, which leaves ARP out of the time.
				h.ip(t, "link set dev former down")
				heir.ip(t, "link set eth0 address 02:00:00:00:00:01", "address add "+oneAddress+"/32 dev eth0")

				began = time.Now()
				var taken net.Conn
				must(t, heir.inside(func() (err error) { taken, err = thaw(saved); return err }))
				defer taken.Close()
				command := packets.NewControlPacket(packets.Publish).(*packets.PublishPacket)
				command.TopicName, command.Payload = "lamp", []byte("ON")
				must(t, command.Write(taken))
				outcome := "the lamp got nothing"
				select {
				case <-shown:
					outcome, times = "the lamp got it", append(times, time.Since(began))
				case <-time.After(2 * time.Second):
				}
				(*lamp.client.Load()).Publish("b", 0, false, "")
				must(t, taken.SetReadDeadline(time.Now().Add(time.Second)))
				switch _, err := io.ReadFull(taken, make([]byte, 1)); {
				case err == nil:
					outcome += ", and was heard"
				case errors.Is(err, syscall.ECONNRESET) || lamp.failures.Load() > 0:
					outcome += ", and reset the connection"
				default:
					outcome += ", was not heard, and noticed nothing"
				}
				outcomes[outcome]++
			})
		}
		slices.Sort(freezes)
		slices.Sort(times)
		t.Logf("%s: %v; saving took %v; the command %v", state, outcomes, freezes, times)
	}
}

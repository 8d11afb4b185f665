package device

import (
	"net"

	"golang.org/x/sys/unix"
)

// resent counts how often in a row the kernel has sent a connection's oldest bytes again. Bytes that have never found
// a route count as probes instead. So do those that wait for a server which is slow to read, but its window is closed.
func resent(conn *net.TCPConn) (count int, err error) {
	err = Control(conn, func(fd int) error {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			count = int(info.Retransmits)
		}
		if err == nil && info.Snd_wnd > 0 {
			count = max(count, int(info.Probes))
		}
		return err
	})
	return count, err
}

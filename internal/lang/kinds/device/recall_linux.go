package device

import (
	"net"

	"golang.org/x/sys/unix"
)

// resent counts how often in a row the kernel has sent a connection's oldest bytes again.
func resent(conn *net.TCPConn) (count int, err error) {
	err = Control(conn, func(fd int) error {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			count = int(info.Retransmits)
		}
		return err
	})
	return count, err
}

package commands

import (
	"math"
	"net"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
)

func checkSystem() error { return nil }

// deafen has the kernel drop all that comes to a socket, or take it again. It fails once that is closed.
func deafen(socket *net.TCPConn, deaf bool) error {
	keep := unix.SockFilter{Code: unix.BPF_RET}
	if !deaf {
		keep.K = math.MaxUint32
	}
	return device.Control(socket, func(fd int) error {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &keep})
	})
}

func unreadBytes(socket *net.TCPConn) (bytes int) {
	_ = device.Control(socket, func(fd int) (err error) { bytes, err = unix.IoctlGetInt(fd, unix.SIOCINQ); return err })
	return bytes
}

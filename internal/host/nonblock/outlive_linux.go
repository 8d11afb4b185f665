package nonblock

import "golang.org/x/sys/unix"

// OutliveAddress lets the socket send its last packets after the machine has lost its address.
// That takes CAP_NET_RAW, as does any way of losing one on purpose.
func (c *Conn) OutliveAddress() {
	c.Control(func(fd int) { _ = unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_TRANSPARENT, 1) })
}

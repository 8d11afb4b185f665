package nonblock

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Datagrams is a UDP socket.
type Datagrams struct {
	*net.UDPConn
	raw syscall.RawConn
}

// ListenDatagrams opens a UDP socket at the address and port of a TCP one.
func ListenDatagrams(at net.TCPAddr) (*Datagrams, error) {
	conn, err := net.ListenUDP("udp", (*net.UDPAddr)(&at))
	if err != nil {
		return nil, err
	}
	raw, err := conn.SyscallConn()
	return &Datagrams{conn, raw}, err
}

// Send never waits. A datagram that cannot be sent is lost, as any may be.
func (d *Datagrams) Send(p []byte, to *Address) {
	_ = d.raw.Control(func(fd uintptr) { sendTo(fd, p, to) })
}

// Serve passes on each datagram until the socket is closed. take keeps neither argument.
func (d *Datagrams) Serve(buffer []byte, take func(p []byte, from *Address)) {
	var from Address
	drain := func(fd uintptr) bool {
		n, err := receiveFrom(fd, buffer, &from)
		if err == nil {
			take(buffer[:n], &from)
		}
		return err != syscall.EAGAIN
	}
	for d.raw.Read(drain) == nil {
	}
}

// Unread reports whether a datagram waits.
func (d *Datagrams) Unread() (waits bool) {
	_ = d.raw.Control(func(fd uintptr) { waits = readable(fd) })
	return waits
}

// Unread reports whether a Read would return at once.
func (c *Conn) Unread() (waits bool) {
	c.Control(func(fd int) { waits = readable(uintptr(fd)) })
	return waits
}

// Peer returns the address of the other end.
func (c *Conn) Peer() (a Address) {
	c.Control(func(fd int) { a = peerOf(uintptr(fd)) })
	return a
}

func readable(fd uintptr) bool {
	ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
	return ready > 0
}

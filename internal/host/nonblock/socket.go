package nonblock

import (
	"cmp"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Socket owns a Conn's descriptor, and waits for it.
type Socket interface {
	syscall.RawConn
	lifetime
}

type lifetime interface {
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
	Close() error
}

type runtimeSocket struct {
	syscall.RawConn
	lifetime
}

// Move takes the connection out of Go's poller and gives its descriptor to another Socket.
// It waits for transfers that are under way, and drops any deadlines. After an error nothing has changed.
func (c *Conn) Move(to func(fd int) (Socket, error)) error {
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	c.moving.Lock()
	defer c.moving.Unlock()
	fd, err := -1, net.ErrClosed
	_ = c.socket.Control(func(old uintptr) { fd, err = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) })
	if err != nil {
		return err
	}
	socket, err := to(fd)
	if err != nil {
		_ = unix.Close(fd)
		return err
	}
	_ = c.socket.Close() // the connection lives on in fd
	c.socket = socket
	return nil
}

func (c *Conn) use(f func(Socket) error) error {
	c.moving.RLock()
	defer c.moving.RUnlock()
	return f(c.socket)
}

// Close implements net.Conn, as do the three that set deadlines.
func (c *Conn) Close() error { return c.use(Socket.Close) }

func (c *Conn) SetReadDeadline(at time.Time) error {
	return c.use(func(s Socket) error { return s.SetReadDeadline(at) })
}

func (c *Conn) SetWriteDeadline(at time.Time) error {
	return c.use(func(s Socket) error { return s.SetWriteDeadline(at) })
}

func (c *Conn) SetDeadline(at time.Time) error {
	return cmp.Or(c.SetReadDeadline(at), c.SetWriteDeadline(at))
}

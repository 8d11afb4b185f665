// Package nonblock makes system calls that never block, without telling Go's scheduler.
//
// An ordinary system call wakes the runtime's monitor thread, in case the call blocks. That thread
// then polls every 20 µs until the process is idle again. In a process that wakes for a moment a
// thousand times a second, this was a fifth of all CPU time.
package nonblock

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
)

// Conn is a TCP connection. Waiting for it, deadlines and Close are its Socket's work.
type Conn struct {
	net.Conn
	handle
	in, out transfer
	written atomic.Int64
}

// transfer is one direction of a Conn. Its argument and results live here, so that the callback
// is allocated only once.
type transfer struct {
	mu      sync.Mutex
	attempt func(fd uintptr) (done bool)
	rest    []byte
	patient bool
	moved   int
	failure error
}

// Wrap takes over a connection.
func Wrap(tcp *net.TCPConn) (*Conn, error) {
	raw, err := tcp.SyscallConn()
	c := &Conn{Conn: tcp, handle: handle{socket: runtimeSocket{raw, tcp}}}
	c.in.attempt = func(fd uintptr) bool {
		done := c.in.move(read, fd)
		if c.in.moved > 0 && len(c.in.rest) > 0 {
			c.socket.Drained()
		}
		return done
	}
	c.out.attempt = func(fd uintptr) bool {
		for len(c.out.rest) > 0 && c.out.failure == nil {
			before := c.out.moved
			if !c.out.move(write, fd) {
				return !c.out.patient
			}
			c.written.Add(int64(c.out.moved - before))
		}
		return true
	}
	return c, err
}

// move makes one call, and reports false if the descriptor was not ready.
func (t *transfer) move(call func(uintptr, []byte) (int, error), fd uintptr) bool {
	for {
		switch n, err := call(fd, t.rest); {
		case err == nil:
			t.rest, t.moved = t.rest[n:], t.moved+n
			return true
		case errors.Is(err, syscall.EAGAIN):
			return false
		case !errors.Is(err, syscall.EINTR):
			t.failure = err
			return true
		}
	}
}

func (t *transfer) run(verb string, wait func(Socket, func(uintptr) bool) error, socket *Socket, p []byte, patient bool) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.rest, t.patient, t.moved, t.failure = p, patient, 0, nil
	err := wait(*socket, t.attempt)
	if t.rest = nil; err == nil {
		err = os.NewSyscallError(verb, t.failure)
	}
	return t.moved, err
}

func (c *Conn) Read(p []byte) (int, error) {
	n, err := c.in.run("read", Socket.Read, &c.socket, p, true)
	if n == 0 && err == nil && len(p) > 0 {
		err = io.EOF
	}
	return n, err
}

func (c *Conn) Write(p []byte) (int, error) {
	return c.out.run("write", Socket.Write, &c.socket, p, true)
}

// TryWrite writes as much of p as it can without waiting.
func (c *Conn) TryWrite(p []byte) (int, error) {
	return c.out.run("write", Socket.Write, &c.socket, p, false)
}

// Written counts the bytes that the kernel has taken.
func (c *Conn) Written() int64 { return c.written.Load() }

// Control calls f with the descriptor, unless the connection is closed.
func (c *Conn) Control(f func(fd int)) { c.control(func(fd uintptr) { f(int(fd)) }) }

// CloseWrite is as that of a net.TCPConn, and so is SetLinger.
func (c *Conn) CloseWrite() error {
	return c.call(func(fd int) error { return syscall.Shutdown(fd, syscall.SHUT_WR) })
}

func (c *Conn) SetLinger(seconds int) error {
	var option syscall.Linger
	if seconds >= 0 {
		option = syscall.Linger{Onoff: 1, Linger: int32(seconds)}
	}
	return c.call(func(fd int) error {
		return syscall.SetsockoptLinger(fd, syscall.SOL_SOCKET, syscall.SO_LINGER, &option)
	})
}

func (c *Conn) call(f func(fd int) error) error {
	err := net.ErrClosed
	c.Control(func(fd int) { err = f(fd) })
	return err
}

package nonblock

import (
	"net"
	"sync"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Cork goes beneath TLS, so that writing to that need not wait. While it is in, writes only gather.
type Cork struct {
	*Conn
	mu       sync.Mutex // TLS may write an alert from the reading goroutine
	in       bool
	gathered []byte
}

// CorkOf finds the Cork beneath conn, or returns nil.
func CorkOf(conn net.Conn) *Cork {
	for {
		switch c := conn.(type) {
		case *Cork:
			return c
		case interface{ NetConn() net.Conn }:
			conn = c.NetConn()
		default:
			return nil
		}
	}
}

// NetConn returns the connection beneath.
func (c *Cork) NetConn() net.Conn { return c.Conn }

// Gather calls write with the Cork in, and then passes on as much as the socket will take at once.
// Unless that is done, the rest goes with the next Write, which may be empty.
func (c *Cork) Gather(write func() error) (done bool, err error) {
	c.mu.Lock()
	c.in = true
	c.mu.Unlock()
	err = write()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.in = false; err == nil {
		err = c.drain(c.TryWrite)
	}
	return c.gathered == nil, err
}

func (c *Cork) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.in {
		if c.gathered == nil {
			c.gathered = wire.Borrow()
		}
		c.gathered = append(c.gathered, p...)
		return len(p), nil
	}
	if err := c.drain(c.Conn.Write); err != nil || len(p) == 0 {
		return 0, err
	}
	return c.Conn.Write(p)
}

func (c *Cork) drain(write func([]byte) (int, error)) error {
	if c.gathered == nil {
		return nil
	}
	n, err := write(c.gathered)
	if c.gathered = c.gathered[:copy(c.gathered, c.gathered[n:])]; len(c.gathered) == 0 {
		wire.GiveBack(c.gathered)
		c.gathered = nil
	}
	return err
}

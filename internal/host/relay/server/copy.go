package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

const (
	// Each direction of a call waits with a buffer of smallBytes, and borrows one of chunkBytes for a burst.
	smallBytes = 2 << 10
	chunkBytes = 32 << 10
	// bufferBytes is what the kernel may keep of each connection's input. It carries the default Rate over a round trip of 30 ms.
	bufferBytes = 128 << 10
	// halfOpenLife is how long one direction may outlast the other, as when a device closes its half and waits for the answer.
	halfOpenLife = 30 * time.Second
	// stallTimeout ends a call whose receiver takes nothing.
	stallTimeout = 2 * time.Minute
)

var chunks = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// join copies both ways until the call is over.
func (s *Server) join(c *call, caller, host *net.TCPConn, opening []byte) {
	defer context.AfterFunc(c.ctx, func() {
		caller.Close()
		host.Close()
	})()
	if _, err := host.Write(opening); err != nil {
		return
	}
	for _, conn := range []*net.TCPConn{caller, host} {
		_, _ = conn.SetDeadline(time.Time{}), conn.SetReadBuffer(bufferBytes)
	}
	var other sync.WaitGroup
	other.Go(func() { s.pass(c, caller, host) })
	s.pass(c, host, caller)
	other.Wait()
}

// pass copies one direction, at its home's rate.
func (s *Server) pass(c *call, from, to *net.TCPConn) {
	source, err := nonblock.Wrap(from)
	sink, _ := nonblock.Wrap(to) // If that has been closed, so has the other.
	if err == nil {
		// What cannot be sent yet stays with its sender, which can still put something urgent ahead of it.
		sink.Control(func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, chunkBytes) })
	}
	// move reports whether it filled the buffer, so that more is likely to wait.
	move := func(buffer []byte) (filled bool) {
		var n int
		if n, err = source.Read(buffer); err == nil {
			err = s.forward(c, sink, buffer[:n])
		}
		return err == nil && n == len(buffer)
	}
	for small := make([]byte, smallBytes); err == nil; {
		if move(small) {
			chunk := chunks.Get().(*[chunkBytes]byte)
			for move(chunk[:]) {
			}
			chunks.Put(chunk)
		}
	}
	if errors.Is(err, io.EOF) {
		_, _ = to.CloseWrite(), to.SetReadDeadline(time.Now().Add(halfOpenLife))
	} else {
		c.hangUp()
	}
}

func (s *Server) forward(c *call, to *nonblock.Conn, bytes []byte) error {
	if err := s.charge(c, len(bytes)); err != nil {
		return err
	}
	n, err := to.TryWrite(bytes)
	if n == len(bytes) || err != nil {
		return err
	}
	_ = to.SetWriteDeadline(time.Now().Add(stallTimeout))
	_, err = to.Write(bytes[n:])
	return cmp.Or(err, to.SetWriteDeadline(time.Time{}))
}

// charge waits until the call's share has room for so many bytes.
func (s *Server) charge(c *call, bytes int) error {
	// A write costs about as much as this many bytes do, so that tiny ones are no way around the rate.
	const leastCharge = 512
	s.counts.bytes.Add(float64(bytes))
	bytes = max(bytes, leastCharge)
	share := c.home.rate
	if !c.vouched.Load() {
		if share = c.home.strangerRate; c.spent.Add(int64(bytes)) <= greetingBytes {
			return nil
		}
	}
	if share.AllowN(time.Now(), bytes) {
		return nil
	}
	s.counts.slowed.Inc()
	return share.WaitN(c.ctx, bytes)
}

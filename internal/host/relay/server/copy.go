package server

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// chunkBytes is the most that a call holds of one direction, and it holds nothing while it is idle.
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
	source, err := from.SyscallConn()
	if sink, err := to.SyscallConn(); err == nil {
		// What cannot be sent yet stays with its sender, which can still put something urgent ahead of it.
		_ = sink.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, chunkBytes)
		})
	}
	var chunk *[chunkBytes]byte
	var n int
	var failure error
	read := func(fd uintptr) bool {
		chunk = chunks.Get().(*[chunkBytes]byte)
		if n, failure = syscall.Read(int(fd), chunk[:]); errors.Is(failure, syscall.EAGAIN) {
			chunks.Put(chunk)
			chunk = nil
		}
		return chunk != nil
	}
	for err == nil {
		if err = source.Read(read); err != nil || failure != nil {
			break
		}
		if n == 0 {
			_, _ = to.CloseWrite(), to.SetReadDeadline(time.Now().Add(halfOpenLife))
			return
		}
		if err = s.charge(c, n); err == nil {
			_ = to.SetWriteDeadline(time.Now().Add(stallTimeout))
			_, err = to.Write(chunk[:n])
		}
		chunks.Put(chunk)
	}
	c.hangUp()
}

// charge waits until the call's share has room for so many bytes.
func (s *Server) charge(c *call, bytes int) error {
	// A write costs about as much as this many bytes do, so that tiny ones are no way around the rate.
	const leastCharge = 512
	share := c.home.strangerRate
	if c.vouched.Load() {
		share = c.home.rate
	}
	s.counts.bytes.Add(float64(bytes))
	if bytes = max(bytes, leastCharge); share.AllowN(time.Now(), bytes) {
		return nil
	}
	s.counts.slowed.Inc()
	return share.WaitN(c.ctx, bytes)
}

// Package spread lets a socket that listens at one address take connections at others too, for a time.
package spread

import (
	"errors"
	"net"
	"net/netip"
	"sync"
)

// Listener is a net.Listener that others can be joined to. It is safe for concurrent use.
type Listener struct {
	net.Listener
	arrivals chan arrival
	closed   chan struct{}
	close    func()
}

type arrival struct {
	conn net.Conn
	err  error
}

// New takes over a TCP socket.
func New(socket net.Listener) *Listener {
	l := &Listener{Listener: socket, arrivals: make(chan arrival), closed: make(chan struct{})}
	l.close = sync.OnceFunc(func() { close(l.closed) })
	l.Join(socket)
	return l
}

// Join has Accept return another socket's connections too, until the caller closes that.
func (l *Listener) Join(socket net.Listener) {
	go func() {
		for {
			conn, err := socket.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			select {
			case l.arrivals <- arrival{conn, err}:
			case <-l.closed:
				if conn != nil {
					conn.Close()
				}
				return
			}
		}
	}()
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	select {
	case a := <-l.arrivals:
		return a.conn, a.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *Listener) Close() error {
	l.close()
	return l.Listener.Close()
}

// At is where the first socket listens.
func (l *Listener) At() netip.AddrPort {
	at := l.Addr().(*net.TCPAddr).AddrPort()
	return netip.AddrPortFrom(at.Addr().Unmap(), at.Port())
}

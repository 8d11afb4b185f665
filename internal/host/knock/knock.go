// Package knock tells a client that its TCP connection has been reset, once its link is back.
//
// A kernel sends a reset only once, and a client that has missed it hears nothing until it next sends. But it answers any
// packet from that connection's port, and this machine then resets it again. See journal/bugs/recall-harms-other-messages.md.
package knock

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// every is the time between two knocks at one client.
	every = 500 * time.Millisecond
	// mostCalls bounds the clients that are knocked at. The earliest give way.
	mostCalls = 1024
)

// Door is a listening socket that can knock at its former clients. It is safe for concurrent use.
type Door struct {
	net.Listener
	// forge sends a packet from any address, if the host has the privileges.
	forge func(from, to netip.AddrPort)

	mu    sync.Mutex
	spare spare
	calls []call
	// timer is set while there are any.
	timer *time.Timer
}

type call struct {
	from, to netip.AddrPort
	until    time.Time
}

// Listen is net.Listen for TCP. It first binds a spare socket to the port, which nobody can do once one listens there.
func Listen(addr string, forge func(from, to netip.AddrPort)) (*Door, error) {
	at, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: err}
	}
	d := &Door{forge: forge}
	d.spare, at.Port = bindSpare(at)
	if d.Listener, err = net.ListenTCP("tcp", at); err != nil {
		d.spare.close()
		return nil, err
	}
	return d, nil
}

// Knock goes on for so long at the client of a connection that has been reset.
func (d *Door) Knock(from, to netip.AddrPort, span time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.calls = append(d.calls, call{from, to, time.Now().Add(span)}); len(d.calls) > mostCalls {
		d.calls = d.calls[1:]
	}
	if d.timer == nil {
		d.timer = time.AfterFunc(every, d.round)
	}
}

func (d *Door) round() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.calls = slices.DeleteFunc(d.calls, func(c call) bool { return time.Now().After(c.until) })
	for _, c := range d.calls {
		if !d.spare.dial(c.from, c.to) {
			d.forge(c.from, c.to)
		}
	}
	if d.timer = nil; len(d.calls) > 0 {
		d.timer = time.AfterFunc(every, d.round)
	}
}

// Close implements net.Listener.
func (d *Door) Close() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.spare.close()
	d.calls = nil
	return d.Listener.Close()
}

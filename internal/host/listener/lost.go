package listener

import (
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// A host that gives up the Body's address can no longer reach the devices that had dialled it, and its sockets would never show that.

// census has a Listener's connections, from before their CONNECT.
type census struct {
	mu    sync.Mutex
	conns map[*conn]bool
	// address is the Body's, once the host has had it. After its loss, connections to it may be waiting to be accepted until lostUntil.
	address   netip.Addr
	lostUntil time.Time
}

func endOf(addr net.Addr) netip.AddrPort {
	at, _ := addr.(*net.TCPAddr)
	return netip.AddrPortFrom(at.AddrPort().Addr().Unmap(), at.AddrPort().Port())
}

func dialled(c *conn) netip.Addr { return endOf(c.socket.LocalAddr()).Addr() }

// enter counts a connection. network is that of the Body's address.
func (n *census) enter(c *conn, network netip.Prefix) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.conns == nil {
		n.conns = map[*conn]bool{}
	}
	n.conns[c] = dialled(c) != n.address || time.Now().After(n.lostUntil)
	// A socket must not outlast the address or the process. If the address came back, it would swallow the reset of a later connection from its port.
	if dialled(c) == n.address {
		c.setOnAddress(true)
		// The next owner may have no route to this client, as to a container of this machine, so the reset must come from here.
		if !network.Contains(endOf(c.socket.RemoteAddr()).Addr()) {
			nonblock.CorkOf(c.socket).OutliveAddress()
		}
	}
}

func (n *census) leave(c *conn) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.conns[c] && dialled(c) == n.address { // Its last packets are still to be sent.
		c.setOnAddress(false)
	}
	delete(n.conns, c)
}

// reaches reports whether the host still has the address that a client dialled. If not, its CONNECT must not take over from a later one.
func (n *census) reaches(c *conn) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.conns[c]
}

// Holds says whether the host has the Body's address from now on. It is called on the member's loop, so that the broker
// hears of the lost connections before it sends them anything that it has kept.
func (l *Listener) Holds(ip netip.Addr, holds bool) {
	n := &l.census
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.address, n.lostUntil = ip, time.Now().Add(partingPatience); holds {
		n.lostUntil = time.Time{}
		return
	}
	for c, reached := range n.conns {
		if reached && dialled(c) == ip {
			n.conns[c] = false
			c.lose()
		}
	}
}

func (c *conn) lose() {
	time.AfterFunc(partingPatience/2, c.giveUp)
	time.AfterFunc(partingPatience, func() { c.socket.Close() }) // The device must not hear of this before the address has gone.
	ch := c.channel.Load()
	if ch == nil {
		return
	}
	h, e := ch.hub, brokerlink.Event{Kind: brokerlink.Close, Conn: ch.number, Body: wire.MustJSON(brokerlink.Farewell{Lost: true})}
	if h.link != nil && ch.tryCredit(e) {
		ch.queue(e)
		h.flush(nil)
		return
	}
	go ch.send(e.Kind, 0, e.Body) //nolint:errcheck // It waits its turn behind a flood. If the hub ends, the broker forgets it whole.
}

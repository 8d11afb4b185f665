package floating

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/broker"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
)

// resetPatience bounds one round of resets, whose packets wait in the kernel for devices that are switched off.
const resetPatience = 500 * time.Millisecond

// resetter makes devices notice that their connections to a former owner are over. It may wait for the leader, so it works apart.
type resetter struct {
	due      chan netip.Addr
	outdated atomic.Bool
}

func (r *resetter) ask(ip netip.Addr, list bool) {
	if list {
		r.outdated.Store(true)
	}
	select {
	case r.due <- ip:
	default:
	}
}

func (r *resetter) serve(ctx context.Context, b *host.Body) {
	var listed body.Answer
	for {
		var ip netip.Addr
		select {
		case ip = <-r.due:
		case <-ctx.Done():
			return
		}
		var err error
		if r.outdated.Swap(false) {
			listed, err = access.OnLoop(ctx, b, func(m *body.Member, done func(body.Answer, *body.Error)) {
				m.Ask(body.Question{Current: true, BrokerClients: true}, done)
			})
		}
		if err == nil {
			err = tickleAll(ip, listed.BrokerClients)
		}
		if err != nil { // There will be another round.
			r.outdated.Store(true)
			b.Logger().Debug("could not reset the connections to the former owner", "error", err)
		}
	}
}

// tickleAll goes through the connections that devices may think they have to the address. One that this host does have is unharmed.
func tickleAll(ip netip.Addr, clients []broker.Client) error {
	socket, err := rawSocket(ip)
	if err != nil {
		return err
	}
	defer socket.Close()
	for _, c := range clients {
		from, _ := netip.ParseAddrPort(c.Dialled)
		if to, _ := netip.ParseAddrPort(c.Address); from.Addr() == ip && to.Addr().Is4() && (c.Connected || c.Stranded) {
			tickleOn(socket, from, to)
		}
	}
	return nil
}

// Tickle has a device find out whether its connection still stands. It does nothing without the privileges that the Body's address needs.
func Tickle(from, to netip.AddrPort) {
	if !from.Addr().Is4() || !to.Addr().Is4() {
		return
	}
	if socket, err := rawSocket(from.Addr()); err == nil {
		defer socket.Close()
		tickleOn(socket, from, to)
	}
}

func rawSocket(ip netip.Addr) (*net.IPConn, error) {
	socket, err := net.ListenIP("ip4:tcp", &net.IPAddr{IP: ip.AsSlice()})
	if err == nil {
		_ = socket.SetWriteDeadline(time.Now().Add(resetPatience))
	}
	return socket, err
}

func tickleOn(socket *net.IPConn, from, to netip.AddrPort) {
	for _, sequence := range tickleNumbers {
		for _, acknowledged := range tickleNumbers {
			_, _ = socket.WriteToIP(tickle(from, to, sequence, acknowledged), &net.IPAddr{IP: to.Addr().AsSlice()}) // Other devices may be in reach.
		}
	}
}

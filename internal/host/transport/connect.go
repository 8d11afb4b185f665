package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/host/mdns"
	"github.com/hearthnet/bodyline/internal/host/relay"
)

// connectTimeout is short because the kernel's own retries of a lost SYN slow down quickly.
const connectTimeout = 2500 * time.Millisecond

// eager reports whether a peer went missing so lately that its Bodies are still waiting for it.
func (t *Transport) eager(key ident.Key) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peers[key]
	return p != nil && now()-p.lostAt < timing.ShrinkAfter
}

// ErrBarred means that MayDial has refused an address.
var ErrBarred = errors.New("this host's operator has not allowed the address")

// dialCheck is a net.Dialer's Control. It sees the address that a name has resolved to.
type dialCheck = func(network, resolved string, _ syscall.RawConn) error

// checkDial lets a dial of a peer go ahead if any of its Bodies may make it. A suggested address
// comes from the operator or the local network, and not from a Body.
func (t *Transport) checkDial(p *peer, addr string) dialCheck {
	t.mu.Lock()
	defer t.mu.Unlock()
	if slices.Contains(p.suggested, addr) {
		return nil
	}
	var bodies []ident.Body
	for e := range p.wanted {
		bodies = append(bodies, e.body)
	}
	place, _ := relay.Route(addr)
	return t.checkFor(bodies, place)
}

// checkFor lets a dial go ahead if any of these Bodies may make it.
func (t *Transport) checkFor(bodies []ident.Body, addr string) dialCheck {
	if t.config.MayDial == nil {
		return nil
	}
	return func(_, resolved string, _ syscall.RawConn) error {
		name, _, _ := net.SplitHostPort(addr)
		at, err := netip.ParseAddrPort(resolved)
		if err == nil && !slices.ContainsFunc(bodies, func(body ident.Body) bool { return t.config.MayDial(body, name, at) }) {
			return ErrBarred
		}
		return err
	}
}

// dialTCP connects. The kernel repeats a lost SYN only after a second, so if eager it opens a further socket
// at each beat. The first answer counts.
func dialTCP(ctx context.Context, addr string, check dialCheck, eager bool) (net.Conn, error) {
	return firstAnswer(ctx, eager, func(ctx context.Context) (net.Conn, error) {
		return mdns.Dial(ctx, &net.Dialer{KeepAlive: -1, Control: check}, addr)
	})
}

func firstAnswer(ctx context.Context, eager bool, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if !eager {
		return dial(ctx)
	}
	type answer struct {
		conn net.Conn
		err  error
	}
	answers, over := make(chan answer), make(chan struct{})
	defer close(over)
	ticker := time.NewTicker(timing.DialBeat)
	defer ticker.Stop()
	for {
		go func() {
			conn, err := dial(ctx)
			select {
			case answers <- answer{conn, err}:
			case <-over:
				if err == nil {
					conn.Close()
				}
			}
		}()
		select {
		case first := <-answers:
			return first.conn, first.err
		case <-ticker.C:
		}
	}
}

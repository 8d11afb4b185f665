package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/relay"
)

// briskAttempts is how many are made at most a second apart.
const briskAttempts = 100

// redialAfter is the pause after some failed attempts in a row. It can grow long, because a host
// that returns dials everyone itself; the retries are for links that heal.
func redialAfter(failures int) time.Duration {
	if failures == 0 {
		return 0
	}
	pause := min(10*time.Millisecond<<min(failures, 10), time.Second)
	if failures > briskAttempts {
		pause = 4 * time.Second
	}
	return pause/2 + rand.N(pause/2)
}

// dialSoon makes sure that a peer without a session is being dialled. The caller holds t.mu.
func (t *Transport) dialSoon(p *peer) {
	switch {
	case p.dialling:
		p.wake()
	case p.session == nil && t.ctx.Err() == nil:
		p.dialling = true
		failures := p.strays
		t.tasks.Go(func() { t.redial(p, failures) })
	}
}

// wake cuts short the dialler's pause.
func (p *peer) wake() {
	select {
	case p.nudge <- struct{}{}:
	default:
	}
}

func (t *Transport) redial(p *peer, failures int) {
	for attempt, spent := 0, time.Duration(0); ; attempt, failures = attempt+1, failures+1 {
		pause := redialAfter(failures)
		if failures <= briskAttempts { // an attempt that went unanswered has been pause enough
			pause -= spent
		}
		if t.spares(p) {
			pause = max(pause, sparePause/2+rand.N(sparePause))
		}
		select {
		case <-t.ctx.Done():
			return
		case <-p.nudge:
		case <-time.After(pause):
		}
		if spent = 0; t.leavesDialTo(p, attempt) {
			failures = max(failures, briskAttempts)
			continue
		}
		began := now()
		if !t.dialAll(p) {
			return
		}
		if spent = now() - began; !t.hasMet(p) { // it may not know of this host, and then will not dial it on its return
			failures = min(failures, briskAttempts-1)
		}
	}
}

func (t *Transport) hasMet(p *peer) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return p.met
}

// targets returns the addresses to try. If there are none, the dialler's work is over.
func (t *Transport) targets(p *peer, hangUp context.CancelFunc) []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	addrs := p.toDial()
	p.dialling, p.hangUp = len(addrs) > 0, hangUp
	select {
	case <-p.nudge:
	default:
	}
	return addrs
}

// toDial lists the peer's addresses, unless it has a session or is no longer wanted.
func (p *peer) toDial() []string {
	if p.session != nil || len(p.wanted) == 0 {
		return nil
	}
	return p.addresses()
}

// addresses lists where the peer may be, likeliest first and relays last.
func (p *peer) addresses() (unique []string) {
	for _, addr := range slices.Concat(p.whereSeen(), p.introduced, p.suggested, p.known()) {
		if !slices.Contains(unique, addr) {
			unique = append(unique, addr)
		}
	}
	return append(slices.DeleteFunc(slices.Clone(unique), relay.IsAddr), slices.DeleteFunc(unique, isDirect)...)
}

func isDirect(addr string) bool {
	return !relay.IsAddr(addr)
}

// known returns the addresses that the peer's Bodies have for it.
func (p *peer) known() (known []string) {
	for _, addrs := range p.wanted {
		known = append(known, addrs...)
	}
	slices.Sort(known)
	return slices.Compact(known)
}

// whereSeen adds ports to the IP address at which the peer was last met. A host whose address has
// changed most likely still listens on the same port.
func (p *peer) whereSeen() (seen []string) {
	for _, addr := range p.known() {
		if _, port, err := net.SplitHostPort(addr); err == nil && p.seen != "" && isDirect(addr) {
			seen = append(seen, net.JoinHostPort(p.seen, port))
		}
	}
	slices.Sort(seen)
	return slices.Compact(seen)
}

// dialAll tries every address, and reports whether there were any.
func (t *Transport) dialAll(p *peer) bool {
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	defer cancel()
	addrs := t.targets(p, cancel)
	var barred sync.Map
	hopeful := func() []string {
		t.mu.Lock()
		defer t.mu.Unlock()
		return slices.DeleteFunc(p.toDial(), p.absentFrom)
	}
	t.mu.Lock()
	far, lag := p.far, RelayLag
	if !far && p.met && p.heldBy(p.key) {
		lag = remoteLag
	}
	t.mu.Unlock()
	dialRound(ctx, hopeful, far, lag, func(addr string) {
		began := now()
		if reached, err := t.dial(ctx, p, addr); err != nil {
			t.noteFailure(p, addr, reached, err)
			if stranger, met := errors.AsType[wrongKey](err); met && isDirect(addr) {
				t.inquire(ctx, p, addr, stranger.key)
			} else if errors.Is(err, ErrBarred) {
				barred.Store(addr, true)
			} else if errors.Is(err, ErrNotAtRelay) {
				t.noteAbsence(p, addr, began)
			}
		}
	})
	t.mu.Lock()
	defer t.mu.Unlock()
	p.barred = p.session == nil && len(addrs) > 0 && !slices.ContainsFunc(addrs, func(addr string) bool {
		_, refused := barred.Load(addr)
		return !refused
	})
	return len(addrs) > 0
}

func (t *Transport) noteFailure(p *peer, addr string, reached bool, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.session != nil {
		return
	}
	if errors.Is(err, ErrOtherVersion) && !strings.HasSuffix(p.problem, err.Error()) {
		t.config.Logger.Warn("a member cannot be used", "peer", p.key.Short(), "address", addr, "cause", err)
	}
	p.problem = fmt.Sprintf("%s: %v", addr, err)
	if reached {
		p.refusedAt = addr
		t.proveSoon(p)
	} else if p.refusedAt == addr {
		p.refusedAt = ""
	}
}

// ErrOtherVersion means that the host at an address speaks none of the Protocols.
var ErrOtherVersion = errors.New("it runs another version of Bodyline")

// dial tries for a session. It also reports whether the peer was there.
func (t *Transport) dial(ctx context.Context, p *peer, addr string) (reached bool, err error) {
	socket, secure, err := t.connect(ctx, p, p.key, addr, Protocols...)
	if err != nil {
		return false, err
	}
	socket.dialled = true
	return true, t.establish(ctx, socket, secure)
}

// connect goes to an address of p's. It returns once the other side has proved that it has key, which is before it has judged ours.
func (t *Transport) connect(ctx context.Context, p *peer, key ident.Key, addr string, protocols ...string) (*socket, *tls.Conn, error) {
	leave, err := t.outbound.enter(ctx)
	if err != nil {
		return nil, nil, err
	}
	defer leave()
	place, serverName := relay.Route(addr)
	conn, err := dialTCP(ctx, place, t.checkDial(p, addr), t.eager(key))
	if err != nil {
		return nil, nil, err
	}
	config := ClientConfig(&t.config.Certificate, func(found ident.Key) bool { return found == key })
	config.NextProtos, config.ServerName = protocols, serverName
	socket, err := newSocket(conn)
	secure := tls.Client(socket, config)
	if err == nil {
		socket.relayed = relay.IsAddr(addr)
		err = secure.HandshakeContext(ctx)
	}
	if err != nil {
		conn.Close()
		return nil, nil, Explain(err)
	}
	return socket, secure, nil
}

package relay

import (
	"context"
	"net"
	"sync"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

// A removed member keeps the pass, so its home takes a new one. It first names that to each relay as the heir, and saves it
// only when all have answered. The relay then takes both, until a host with the new pass disowns the old. So no fault leaves
// a holder with a pass that its relay does not know. See journal/bugs/former-member-keeps-relay.md.

// NameHeir returns nil once the relay would take pass in place of the line's own. A relay of an earlier release never answers.
func (l *Line) NameHeir(ctx context.Context, pass ident.Hash) error {
	l.mu.Lock()
	conn := l.conn
	l.mu.Unlock()
	if conn == nil {
		return ErrDialling
	}
	heir, noted := Signal{Kind: Heir}, make(chan struct{})
	_, _ = spelling.Decode(heir.Ticket[:], []byte(Home(pass))) // Home has just encoded it.
	answered := sync.OnceFunc(func() { close(noted) })
	l.heirNoted.Store(new(func(ticket Ticket) {
		if ticket == heir.Ticket {
			answered()
		}
	}))
	if err := heir.Write(conn); err != nil {
		return err
	}
	select {
	case <-noted:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Disown has the relay end the passes before the line's own. It does not wait, and is repeated each time that the line opens.
func (l *Line) Disown() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.disowns && l.conn != nil {
		go disown(l.conn)
	}
	l.disowns = true
}

func disown(conn net.Conn) { _ = Signal{Kind: Disown}.Write(conn) } // A line that fails is opened again.

// Home is the name that the Ticket of an Heir stands for.
func (t Ticket) Home() string { return spelling.EncodeToString(t[:15]) }

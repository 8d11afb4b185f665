package relay

import (
	"context"
	"sync"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

// A removed member keeps the pass, so its home takes a new one. It first names that to each relay as the heir, and saves it
// only when all have answered. The first line with the new pass then ends the old one. So no fault leaves a home with a pass
// that its relay does not know. See journal/bugs/former-member-keeps-relay.md.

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

// Home is the name that the Ticket of an Heir stands for.
func (t Ticket) Home() string { return spelling.EncodeToString(t[:15]) }

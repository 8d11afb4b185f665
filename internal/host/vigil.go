package host

import (
	"context"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
)

// Gone returns what is closed when the member's connection to a peer ends, or nil if it has none.
func (l *MemberRun) Gone(ctx context.Context, peer ident.Key) (gone <-chan struct{}) {
	if l.Call(ctx, func(*body.Member) {
		if c := l.channels[peer]; c != nil {
			gone = c.Gone()
		}
	}) != nil {
		return nil
	}
	return gone
}

// Responsive reports whether the member's loop turns, however slowly.
func (l *MemberRun) Responsive() bool {
	return !l.ending() && !l.worker.stuck.Load() && !l.body.frozen.Load()
}

// Turns counts those that the member has begun. Nothing about it changes between two.
func (l *MemberRun) Turns() uint64 { return l.turns.Load() }

// Slack is how late this host may be through stalls of its own.
func (h *Host) Slack() time.Duration { return h.transport.Slack() }

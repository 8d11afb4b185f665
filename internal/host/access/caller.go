package access

import (
	"context"
	"net"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// A request's context carries its caller, so that whatever is asked of the Body on its behalf is
// judged again by the leader. journal/callers.md has the argument.

type (
	ConnKey     struct{}
	callerKey   struct{}
	deadlineKey struct{}
)

// WithConn notes the client's connection, so that its hanging up can be seen.
func WithConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, ConnKey{}, conn)
}

// Clock is in milliseconds, and counts the time asleep.
func Clock() int64 { return nonblock.Uptime().Milliseconds() }

// WithDeadline notes the reading of Clock after which a request is too late.
func WithDeadline(ctx context.Context, deadline int64) context.Context {
	return context.WithValue(ctx, deadlineKey{}, deadline)
}

// Overdue reports whether a request's deadline has passed.
func Overdue(ctx context.Context) bool {
	deadline, timed := ctx.Value(deadlineKey{}).(int64)
	return timed && Clock() > deadline
}

// WithCaller has whatever is asked with the context judged as coming from caller.
func WithCaller(ctx context.Context, caller *body.Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// CallerOf is nil for the host's own requests.
func CallerOf(ctx context.Context) *body.Caller {
	caller, _ := ctx.Value(callerKey{}).(*body.Caller)
	return caller
}

// IsOperator reports whether a request was made with the key of the host that answers it.
func IsOperator(ctx context.Context, b *host.Body) bool {
	caller := CallerOf(ctx)
	return caller != nil && caller.Credential == view.Credential{Key: b.Host().Key()}
}

// lastSpoke is when the client on ctx's connection did, by nonblock.Uptime. The host may have read that much later.
func lastSpoke(ctx context.Context) time.Duration {
	conn, _ := ctx.Value(ConnKey{}).(net.Conn)
	_, silence := nonblock.HungUp(conn)
	return nonblock.Uptime() - silence
}

// Arrival is the earliest that the request on ctx's connection can have come. Later bytes do not renew one that
// may have lain unread while the host was away, but it follows the host's last answer there.
func (g Grant) Arrival(ctx context.Context) time.Duration {
	conn, _ := ctx.Value(ConnKey{}).(net.Conn)
	now := nonblock.Uptime()
	unread := g.Body.Host().Unwatched(now)
	if unread > 0 {
		unread = min(unread, nonblock.Unanswered(conn, unread))
	}
	return min(lastSpoke(ctx), now-unread)
}

// Caller stands for the client on ctx's connection, until it hangs up or its deadline passes. It also ends if the host
// has been away since the client spoke, because a hang-up may never have reached it. A webhook's hang-up is left to HookSpoken.
func (g Grant) Caller(ctx context.Context) *body.Caller {
	conn, _ := ctx.Value(ConnKey{}).(net.Conn)
	arrived := g.Arrival(ctx)
	return g.CallerUntil(func() bool {
		closed, _ := nonblock.HungUp(conn)
		return ctx.Err() != nil || closed && !g.hook || arrived < g.Body.Host().AwakeSince() || Overdue(ctx)
	})
}

// hookGrace is for the devices that close their half of the connection once they have spoken, and then wait for the answer.
const hookGrace = time.Second

// HookSpoken follows the last byte of a webhook, and returns a context whose caller also ends with a hang-up after the grace.
// Later bytes, such as TLS's closing alert, do not renew that.
func HookSpoken(ctx context.Context) context.Context {
	conn, _ := ctx.Value(ConnKey{}).(net.Conn)
	spoke, caller := lastSpoke(ctx), *CallerOf(ctx)
	gone := caller.Gone
	caller.Gone = func() bool {
		if nonblock.Uptime()-spoke < hookGrace {
			return gone()
		}
		closed, _ := nonblock.HungUp(conn)
		return closed || gone()
	}
	return WithCaller(ctx, &caller)
}

// CallerUntil stands for whoever has the credential, until gone reports true.
func (g Grant) CallerUntil(gone func() bool) *body.Caller {
	return &body.Caller{Credential: view.Credential{Token: g.Token, Key: g.Key}, Gone: gone}
}

// UpToDate brings this member's View up to the leader's. A command that is submitted with the context
// that it returns replaces only what was saved while its client still waited, and is otherwise Stale.
func UpToDate(ctx context.Context, b *host.Body) (context.Context, error) {
	answer, err := Ask(ctx, b, body.Question{Current: true})
	if err != nil {
		return nil, err
	}
	caller := *CallerOf(ctx)
	if caller.Gone() {
		return nil, service.Abandonment()
	}
	caller.Since = answer.Index
	return WithCaller(ctx, &caller), nil
}

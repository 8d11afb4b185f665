package api

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// A request's context carries its caller, so that whatever is asked of the Body on its behalf is
// judged again by the leader. journal/callers.md has the argument.

type (
	connKey     struct{}
	callerKey   struct{}
	deadlineKey struct{}
)

// nap is the least time asleep that counts. A client that gives up meanwhile cannot say so.
const nap = time.Second

var origin = time.Now()

// asleep grows by the time that the machine is suspended.
func asleep() time.Duration { return nonblock.Uptime() - time.Since(origin) }

func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// A page learns the host's clock from ClockHeader, and says by it when a request is too late. That holds though
// the host never hears of its giving up, as when a phone has left the house.
const (
	ClockHeader    = "Bodyline-Clock"
	deadlineHeader = "Bodyline-Deadline"
)

// Clock is in milliseconds, and counts the time asleep.
func Clock() int64 { return nonblock.Uptime().Milliseconds() }

func withDeadline(r *http.Request) context.Context {
	if deadline, err := strconv.ParseInt(r.Header.Get(deadlineHeader), 10, 64); err == nil {
		return context.WithValue(r.Context(), deadlineKey{}, deadline)
	}
	return r.Context()
}

func overdue(ctx context.Context) bool {
	deadline, timed := ctx.Value(deadlineKey{}).(int64)
	return timed && Clock() > deadline
}

func withCaller(ctx context.Context, caller *body.Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// callerOf is nil for the host's own requests.
func callerOf(ctx context.Context) *body.Caller {
	caller, _ := ctx.Value(callerKey{}).(*body.Caller)
	return caller
}

// isOperator reports whether a request was made with the key of the host that answers it.
func isOperator(ctx context.Context, b *host.Body) bool {
	caller := callerOf(ctx)
	return caller != nil && caller.Credential == view.Credential{Key: b.Host().Key()}
}

// caller stands for the client on ctx's connection, from now until it hangs up, its deadline passes or the machine sleeps.
func (g Grant) caller(ctx context.Context) *body.Caller {
	conn, _ := ctx.Value(connKey{}).(net.Conn)
	before := asleep()
	// Some devices close their half of the connection once they have spoken, and then wait for the answer.
	grace := time.Duration(0)
	if g.hook {
		grace = time.Second
	}
	return &body.Caller{Credential: view.Credential{Token: g.token, Key: g.key}, Gone: func() bool {
		closed, silence := nonblock.HungUp(conn)
		return ctx.Err() != nil || closed && silence >= grace || asleep()-before >= nap || overdue(ctx)
	}}
}

// upToDate brings this member's View up to the leader's. A command that is submitted with the context
// that it returns replaces only what was saved while its client still waited, and is otherwise Stale.
func upToDate(ctx context.Context, b *host.Body) (context.Context, error) {
	answer, err := ask(ctx, b, body.Question{Current: true})
	if err != nil {
		return nil, err
	}
	caller := *callerOf(ctx)
	if caller.Gone() {
		return nil, msg.Abandonment()
	}
	caller.Since = answer.Index
	return withCaller(ctx, &caller), nil
}

// change makes an attempt on the Body's present state, and another for as long as that moves under it.
func (r *Request) change(attempt Handler) (any, error) {
	for {
		ctx, err := upToDate(r.Context(), r.Body)
		if err != nil {
			return nil, err
		}
		current := *r
		current.Request = r.WithContext(ctx)
		if result, err := attempt(&current); err == nil || asFailure(err).Code != body.Stale {
			return result, err
		}
	}
}

// changing makes each attempt at a change with a handler that reads the request for itself.
func changing(handler Handler) Handler {
	return func(r *Request) (any, error) {
		var content json.RawMessage
		if err := r.Decode(&content); err != nil {
			return nil, err
		}
		return r.change(func(r *Request) (any, error) {
			r.Request.Body = io.NopCloser(bytes.NewReader(content))
			return handler(r)
		})
	}
}

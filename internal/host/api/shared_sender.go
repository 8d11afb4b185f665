package api

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/stream"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// laneLife is how long a lane takes values after the Body last answered it. The next must be opened, which takes a
// majority. So a host that is cut off, or has been paused, can soon say again that a value did not enter.
const laneLife = time.Second

// sharedSender is the sender that the webhooks or calls of one errand share while they keep coming. See journal/webhooks.md.
type sharedSender struct {
	// program is the one that the lane was made under. A sender would follow its input to a new name, and a webhook must not.
	program ident.Hash
	// opened is closed once funnel or err is set.
	opened chan struct{}
	funnel *client.Funnel
	err    error
	// answered is by access.Clock, and is 0 until the lane is open.
	answered atomic.Int64
	// waiting has the *service.Caller of each value that has no outcome yet.
	waiting sync.Map
}

// deserted reports whether one of those callers has gone. The sender must then send none of them again.
func (l *sharedSender) deserted() bool {
	if !l.stale() { // Asking costs a system call for each, and none has waited long.
		return false
	}
	for caller := range l.waiting.Range {
		if caller.(*service.Caller).Gone() {
			return true
		}
	}
	return false
}

func (l *sharedSender) stale() bool {
	at := l.answered.Load()
	return at != 0 && access.Clock()-at > laneLife.Milliseconds()
}

// errand is a credential, and the input that it sends to.
type errand struct {
	access.Credential
	input string
}

func errandOf(r *Request) errand { return errand{r.Grant.Credential, r.PathValue("input")} }

// sharedClient returns one that outlasts the request that has asked for it. It ends once gone reports true.
func sharedClient(open context.Context, grant access.Grant, in stream.Intake, gone func() bool) (c *client.Client, ctx context.Context, done func()) {
	return stream.LocalClient(open, access.WithCaller(context.Background(), grant.CallerUntil(gone)), grant, in)
}

// lanes has a Body's.
type lanes struct {
	mu   sync.Mutex
	open map[errand]*sharedSender
}

func (s *Server) laneOf(r *Request) *sharedSender {
	all, key, program := &r.places.lanes, errandOf(r), r.Body.View().Program
	all.mu.Lock()
	defer all.mu.Unlock()
	if l := all.open[key]; l != nil && l.program == program && !l.stale() {
		return l
	}
	l := &sharedSender{program: program, opened: make(chan struct{})}
	all.open[key] = l
	go l.run(s.open, r.Grant, r.intake, key.input, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		if all.open[key] == l {
			delete(all.open, key)
		}
	})
	return l
}

// run opens the lane, and closes it once it is stale, or the server or the token has ended.
func (l *sharedSender) run(open context.Context, grant access.Grant, in stream.Intake, input string, forget func()) {
	c, ctx, done := sharedClient(open, grant, in, l.deserted)
	defer done()
	opening, cancel := context.WithTimeout(ctx, client.DefaultTimeout)
	defer cancel()
	if l.funnel, l.err = client.OpenFunnel(opening, c, input); l.err != nil {
		forget()
		close(l.opened)
		return
	}
	l.answered.Store(access.Clock())
	for close(l.opened); ctx.Err() == nil && !l.stale(); {
		select {
		case <-ctx.Done():
		case <-time.After(laneLife):
		}
	}
	forget()
	_ = l.funnel.Close(ctx) // Each value's caller gets its outcome.
}

// send passes a value on, unless its caller has gone by the time of its turn.
func (l *sharedSender) send(caller *service.Caller, read func(*value.Type) ([]byte, error)) client.Outcome {
	if <-l.opened; l.err != nil {
		return client.Outcome{Outcome: client.Refused, Reason: l.err.Error()}
	}
	l.waiting.Store(caller, nil)
	defer l.waiting.Delete(caller)
	o := l.funnel.Send(func(t *value.Type) ([]byte, error) {
		if caller.Gone() {
			return nil, service.Abandonment()
		}
		return read(t)
	})
	if o.Outcome == client.Saved {
		l.answered.Store(access.Clock())
	}
	return o
}

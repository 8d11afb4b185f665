package edge

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/shield"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// tenure is what the drivers of sources and effects have in common.
type tenure struct {
	view.Tenure
	edges    *Edges
	shape    shape.Component
	instance component.Instance
	site     site
	// ended is set once the view or the ledger has said that the tenure is over.
	ended bool
	// reports counts the commands about an ended tenure that are not yet saved.
	reports int
}

func (t *tenure) id() uint64 { return t.ID }

// wanted reports whether the device should take on new work.
func (t *tenure) wanted() bool {
	return !t.ended && !t.edges.draining.Load() && !t.edges.view.Held && t.edges.able(t.shape.Name)
}

// report submits a command until the ledger has judged it.
func (t *tenure) report(command record.Command) {
	t.reports++
	var retry backoff
	var submit func()
	submit = func() {
		t.edges.Member.Submit(command, func(_ record.Result, err *body.Error) {
			if err != nil && passing(err) {
				t.edges.after(retry.next(requestRetry), submit)
				return
			}
			if err != nil {
				t.log("a report on an ended tenure was refused", "reason", err.Reason)
			}
			t.reports--
		})
	}
	submit()
}

// closeDevice lets go of whatever the component keeps between actions or runs.
func (t *tenure) closeDevice(device any) {
	if releaser, ok := device.(component.Releaser); ok {
		t.edges.Devices.Go(func(context.Context) {
			_ = shield.Call(func() error { releaser.Release(t.site); return nil })
		}, func() {})
	}
}

func (t *tenure) log(message string, attrs ...any) {
	t.edges.Env.Log(message, append([]any{"component", t.shape.Name}, attrs...)...)
}

// passing reports whether the same request may succeed later.
func passing(err *body.Error) bool {
	return err.Code == body.Busy || err.Code == body.Overloaded || err.Code == body.Unavailable
}

// pauses are the first and the longest wait between attempts.
type pauses struct{ first, longest time.Duration }

// requestRetry paces requests to the Body. The gateway has already waited for a leader.
var requestRetry = pauses{20 * time.Millisecond, 500 * time.Millisecond}

// backoff doubles a wait with each failure in a row.
type backoff struct{ last time.Duration }

func (b *backoff) next(p pauses) time.Duration {
	b.last = min(max(2*b.last, p.first), p.longest)
	return b.last
}

// lane keeps one kind of request to one at a time, with a pause after each failure.
type lane struct {
	busy  bool
	retry backoff
}

func (l *lane) succeeded() { *l = lane{} }

func (l *lane) failed(e *Edges, p pauses, d driver) { l.pause(e, l.retry.next(p), d) }

// pause keeps the lane busy for a while, and then lets the driver carry on.
func (l *lane) pause(e *Edges, wait time.Duration, d driver) {
	l.busy = true
	e.after(wait, func() {
		l.busy = false
		d.advance()
	})
}

// site is where one component runs.
type site struct {
	Resources
	admitLog              func(context.Context, string) (string, error)
	program               func() *local.Program
	draining              *atomic.Bool
	body, host, component string
}

func (e *Edges) site(name string) site {
	s := site{Resources: e.Resources, admitLog: e.AdmitLog, program: e.Member.Program, draining: &e.draining, body: e.view.Body.String(), component: name}
	if self := e.view.Member(e.Member.Self().Member); self != nil {
		s.host = self.Name
	}
	return s
}

func (s site) AdmitLog(ctx context.Context, line string) (string, error) {
	if s.admitLog == nil {
		return line, nil
	}
	return s.admitLog(ctx, line)
}

// Unread reports whether nothing reads the component. A deploy may change that during a tenure.
func (s site) Unread() bool { return !s.hasReader(func(*shape.Component) bool { return true }) }

// hasReader reports whether a component that counts reads this one. It does if a deploy has just removed this one.
func (s site) hasReader(counts func(*shape.Component) bool) bool {
	all := s.program().Components
	own := slices.IndexFunc(all, func(c shape.Component) bool { return c.Name == s.component })
	return own < 0 || slices.ContainsFunc(all, func(c shape.Component) bool {
		return counts(&c) && slices.ContainsFunc(c.From, func(link shape.Link) bool { return link.Component == own })
	})
}

// Leaving reports whether the host is handing its work over.
func (s site) Leaving() bool { return s.draining.Load() }

func (s site) Body() string      { return s.body }
func (s site) Host() string      { return s.host }
func (s site) Component() string { return s.component }

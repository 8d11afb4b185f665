package device

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/hearthnet/bodyline/component"
)

// actor is the half of an effect that touches the world. Its orders have type O.
type actor[O any] interface {
	// act carries out one order, and returns the answer if there is one.
	act(ctx context.Context, site component.Site, action component.Action, order O) (*message, error)
	component.Prober
}

// caused is an order that carries its cause.
type caused interface{ cause() **[]byte }

// effect joins an actor to the Processor that writes its orders and reads its answers.
type effect[O any] struct {
	actor[O]
	// prepare turns a value into an order, which is saved before it is carried out.
	prepare func(now time.Time, v component.Value) (O, error)
	// from is the type of those values, and frame stands for the constants that act joins to an order.
	from  *component.Type
	frame uint32
	// recipe stands for the expressions in prepare. It is nil if prepare also depends on the frame.
	recipe []byte
	// answers is nil if the component emits nothing.
	answers *answers
	// repeatable is the default of that attribute.
	repeatable bool
	// timeout bounds one action, unless it is 0.
	timeout time.Duration
	// parallel is how many actions may be under way at once, if that is over 1.
	parallel int

	orders component.Codec[O]
	expiry time.Duration
}

// wasDeployedWith reports whether the block is being loaded from a program whose orders have type O.
func wasDeployedWith[O any](b component.Builder) bool {
	loaded, ok := b.(interface{ DeployedActions() string })
	return ok && loaded.DeployedActions() == codec[O]().Type().String()
}

// declare reads the attributes that every effect has, and makes the block this effect.
func (e *effect[O]) declare(b component.Builder) component.Processor {
	e.orders, e.expiry = codec[O](), span(b, "expiry", 0)
	spec := component.EffectSpec{Actions: e.orders.Type(), Repeatable: component.Optional(b, "repeatable", e.repeatable)}
	if e.answers != nil {
		spec.Results = messages.Type()
	}
	b.Effect(e, spec)
	return e
}

func (e *effect[O]) Process(ctx component.Context, input int, v component.Value) error {
	if input == component.Inbox {
		answer, taken := e.answers.reader.open(v)
		if err := e.answers.reader.check(answer, taken); err != nil {
			return fmt.Errorf("the action was done, but %w", err)
		}
		answer.Request = keepAge(ctx, answer.Request)
		return e.answers.read(ctx, answer)
	}
	order, err := e.prepare(ctx.Now(), v)
	if err != nil {
		return err
	}
	if order, ok := any(&order).(caused); ok {
		c := cause{now: ctx.Now(), frame: e.frame, typ: e.from.String(), data: e.from.Append(nil, v)}
		if len(c.data) > carriedBytes && (e.answers == nil || !e.answers.usesRequest) {
			c.typ, c.data = "", e.recipe
		}
		*order.cause() = c.request()
	}
	if v, err = e.orders.Encode(order); err == nil {
		ctx.Hand(v)
	}
	return err
}

func (e *effect[O]) Act(ctx context.Context, site component.Site, action component.Action) ([]component.Value, error) {
	order := e.orders.Decode(action.Value)
	var request *[]byte
	if order, ok := any(&order).(caused); ok {
		request = *order.cause()
	}
	order, err := e.renew(order, request)
	if err != nil {
		return nil, component.Failed(err)
	}
	answer, err := e.act(ctx, site, action, order)
	if err != nil || e.answers == nil {
		return nil, err
	}
	answer.Request = withAge(request, action)
	return []component.Value{e.answers.reader.stamped(*answer)}, nil
}

// renew makes an order again from its cause, since the block may have been edited while it waited.
func (e *effect[O]) renew(order O, request *[]byte) (O, error) {
	c, found := readCause(request)
	if !found {
		return order, nil
	}
	switch v, err := valueOf(request, e.from); {
	case err == nil:
		return e.prepare(c.now, v)
	case c.typ == "" && e.recipe != nil && bytes.Equal(c.data, e.recipe): // it would come out the same
	case c.frame != e.frame:
		return order, fmt.Errorf("an edit has changed what the action does, and %w", err)
	}
	return order, nil
}

func (e *effect[O]) Expiry() time.Duration { return e.expiry }

func (e *effect[O]) Timeout() time.Duration { return e.timeout }

func (e *effect[O]) Parallel() int { return e.parallel }

// parallel reads that attribute, for a kind whose actions can overlap.
func parallel(b component.Builder) int {
	n := component.Optional(b, "parallel", 1)
	if n < 1 || n > component.MaxParallel {
		b.Fail("parallel", "parallel is from 1 to %d, not %d", component.MaxParallel, n)
	}
	return n
}

func (e *effect[O]) Release(site component.Site) {
	if releaser, ok := e.actor.(component.Releaser); ok {
		releaser.Release(site)
	}
}

// Flush follows each round of actions. Only a publisher leaves any unfinished.
func (e *effect[O]) Flush(ctx context.Context, site component.Site, lease func() error) error {
	if p, ok := e.actor.(interface {
		flush(context.Context, component.Site, func() error) error
	}); ok {
		return p.flush(ctx, site, lease)
	}
	return nil
}

// answers reads what an effect gets back. Its emit expression sees the cause as request.
type answers struct {
	reader      *reader
	from        *component.Type
	usesRequest bool
}

func newAnswers(b component.Builder, from *component.Type) *answers {
	a := &answers{reader: newReader(b, component.Var{Name: "request", Type: from}), from: from}
	if b.Has("emit") {
		fields, _ := b.Reads("emit", "request")
		a.usesRequest = len(fields) > 0
	}
	return a
}

func (a *answers) read(ctx component.Context, m message) (err error) {
	var request component.Value
	if a.usesRequest {
		if request, err = valueOf(m.Request, a.from); err != nil {
			return fmt.Errorf("the action was done, but emit cannot use its answer: %w", err)
		}
	}
	return a.reader.read(ctx, m, request)
}

func buildLog(b component.Builder) component.Processor {
	return (&effect[string]{actor: logger{}, prepare: text(b, "message", b.From()), repeatable: true}).declare(b)
}

// logger writes to the log of the process that it runs in.
type logger struct{}

// logRation is a Site whose log other Bodies may share.
type logRation interface {
	// AdmitLog waits for a line's turn, and returns as much of it as may be written.
	AdmitLog(ctx context.Context, line string) (string, error)
}

func (logger) Probe(component.Site) error { return nil }

func (logger) act(ctx context.Context, site component.Site, action component.Action, line string) (*message, error) {
	var err error
	if rationed, ok := site.(logRation); ok {
		line, err = rationed.AdmitLog(ctx, line)
	}
	if err == nil {
		slog.InfoContext(ctx, "log", "component", site.Component(), "seq", action.Seq, "message", line)
	}
	return nil, err
}

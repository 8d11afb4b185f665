package device

import (
	"context"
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

// effect joins an actor to the Processor that writes its orders and reads its answers.
type effect[O any] struct {
	actor[O]
	// prepare turns a value into an order, which is saved before it is carried out.
	prepare func(now time.Time, v component.Value) (O, error)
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
		return e.answers.read(ctx, messages.Decode(v))
	}
	order, err := e.prepare(ctx.Now(), v)
	if err != nil {
		return err
	}
	if v, err = e.orders.Encode(order); err == nil {
		ctx.Hand(v)
	}
	return err
}

func (e *effect[O]) Act(ctx context.Context, site component.Site, action component.Action) ([]component.Value, error) {
	answer, err := e.act(ctx, site, action, e.orders.Decode(action.Value))
	if err != nil || e.answers == nil {
		return nil, err
	}
	return []component.Value{answer.value()}, nil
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

// answers reads what an effect gets back. Its emit expression sees the cause as request.
type answers struct {
	reader *reader
	from   *component.Type
}

func newAnswers(b component.Builder, from *component.Type) *answers {
	return &answers{newReader(b, component.Var{Name: "request", Type: from}), from}
}

// remember returns what an order must carry for its answer to be read.
func (a *answers) remember(request component.Value) *[]byte {
	if a == nil || a.reader.emit == nil {
		return nil
	}
	return new(a.from.Append(nil, request))
}

func (a *answers) read(ctx component.Context, m message) (err error) {
	var request component.Value
	if a.reader.emit != nil {
		if request, err = a.from.Decode(orZero(m.Request)); err != nil {
			return err
		}
	}
	return a.reader.read(ctx, m, request)
}

func buildLog(b component.Builder) component.Processor {
	return (&effect[string]{actor: logger{}, prepare: text(b, "message", b.From()), repeatable: true}).declare(b)
}

// logger writes to the log of the process that it runs in.
type logger struct{}

func (logger) Probe(component.Site) error { return nil }

func (logger) act(ctx context.Context, site component.Site, action component.Action, line string) (*message, error) {
	slog.InfoContext(ctx, "log", "component", site.Component(), "seq", action.Seq, "message", line)
	return nil, nil
}

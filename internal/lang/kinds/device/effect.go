package device

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"log/slog"
	"time"

	"github.com/hearthnet/bodyline/component"
)

// Actor is the half of an effect that touches the world. Its orders have type O.
type Actor[O any] interface {
	// Perform carries out one order, and returns the answer if there is one.
	Perform(ctx context.Context, site component.Site, action component.Action, order O) (*Message, error)
	component.Prober
}

// caused is an order that carries its cause.
type caused interface{ Cause() **[]byte }

// Effect joins an actor to the Processor that writes its orders and reads its answers.
type Effect[O any] struct {
	Actor[O]
	// Prepare turns a value into an order, which is saved before it is carried out.
	Prepare func(now time.Time, v component.Value) (O, error)
	// From is the type of those values, and Frame stands for the constants that Perform joins to an order.
	From  *component.Type
	Frame uint32
	// Recipe stands for the expressions in Prepare. It is nil if Prepare also depends on the frame.
	Recipe []byte
	// Answers is nil if the component emits nothing.
	Answers *Answers
	// Repeatable is the default of that attribute.
	Repeatable bool
	// Limit bounds one action, unless it is 0.
	Limit time.Duration
	// AtOnce is how many actions may be under way at once, if that is over 1.
	AtOnce int

	orders      component.Codec[O]
	expiry      time.Duration
	claimsAhead bool
}

// WasDeployedWith reports whether the block is being loaded from a program whose orders have type O.
func WasDeployedWith[O any](b component.Builder) bool {
	loaded, ok := b.(interface{ DeployedActions() string })
	return ok && loaded.DeployedActions() == Codec[O]().Type().String()
}

// Declare reads the attributes that every effect has, and makes the block this effect.
func (e *Effect[O]) Declare(b component.Builder) component.Processor {
	e.orders, e.expiry = Codec[O](), Span(b, "expiry", 0)
	e.claimsAhead = component.Optional(b, "claim_ahead", false)
	spec := component.EffectSpec{Actions: e.orders.Type(), Repeatable: component.Optional(b, "repeatable", e.Repeatable)}
	if e.Answers != nil {
		spec.Results = Messages.Type()
	}
	b.Effect(e, spec)
	return e
}

func (e *Effect[O]) Process(ctx component.Context, input int, v component.Value) error {
	if input == component.Inbox {
		answer, taken := e.Answers.Reader.Open(v)
		var action *sent
		action, answer.Request = unwrapSent(answer.Request)
		if err := e.Answers.Reader.Check(answer, taken); err != nil && !e.wouldSend(action, answer.Request) {
			return fmt.Errorf("the action was done, but %w", err)
		}
		action.keepAge(ctx)
		return e.Answers.read(ctx, answer)
	}
	order, err := e.Prepare(ctx.Now(), v)
	if err != nil {
		return err
	}
	if order, ok := any(&order).(caused); ok {
		c := cause{now: ctx.Now(), frame: e.Frame, typ: e.From.String(), data: e.From.Append(nil, v)}
		if len(c.data) > carriedBytes && (e.Answers == nil || !e.Answers.usesRequest) {
			c.typ, c.data = "", e.Recipe
		}
		*order.Cause() = c.request()
	}
	if v, err = e.orders.Encode(order); err == nil {
		ctx.Hand(v)
	}
	return err
}

func (e *Effect[O]) Act(ctx context.Context, site component.Site, action component.Action) ([]component.Value, error) {
	order := e.orders.Decode(action.Value)
	var request *[]byte
	if order, ok := any(&order).(caused); ok {
		request = *order.Cause()
	}
	order, err := e.renew(order, request)
	var address uint32
	if err == nil && e.Answers != nil {
		address, err = e.addressOf(order)
	}
	if err != nil {
		return nil, component.Failed(err)
	}
	answer, err := e.Perform(ctx, site, action, order)
	if err != nil || e.Answers == nil {
		return nil, err
	}
	handed := component.Stamp{Nanos: action.Handed.UnixNano(), Epoch: int64(action.Epoch)}
	answer.Request = sent{handed: handed, address: &address}.wrap(request)
	return []component.Value{e.Answers.Reader.Stamped(*answer)}, nil
}

// addressOf fingerprints where an order goes, and what it says.
func (e *Effect[O]) addressOf(order O) (uint32, error) {
	if order, ok := any(&order).(caused); ok {
		*order.Cause() = nil
	}
	v, err := e.orders.Encode(order)
	if err != nil {
		return 0, err
	}
	return crc32.Update(e.Answers.destination, crc32.IEEETable, e.orders.Type().Append(nil, v)), nil
}

// wouldSend reports whether this block makes the very same action from a cause. The answer is then as good as its own,
// whatever else an edit has changed.
func (e *Effect[O]) wouldSend(action *sent, request *[]byte) bool {
	c, found := readCause(request)
	v, err := valueOf(request, e.From)
	if !found || err != nil || action == nil || action.address == nil {
		return false
	}
	order, err := e.Prepare(c.now, v)
	if err != nil {
		return false
	}
	address, err := e.addressOf(order)
	return err == nil && address == *action.address
}

// renew makes an order again from its cause, since the block may have been edited while it waited.
func (e *Effect[O]) renew(order O, request *[]byte) (O, error) {
	c, found := readCause(request)
	if !found {
		return order, nil
	}
	switch v, err := valueOf(request, e.From); {
	case err == nil:
		return e.Prepare(c.now, v)
	case c.typ == "" && e.Recipe != nil && bytes.Equal(c.data, e.Recipe): // it would come out the same
	case c.frame != e.Frame:
		return order, fmt.Errorf("an edit has changed what the action does, and %w", err)
	}
	return order, nil
}

func (e *Effect[O]) Expiry() time.Duration { return e.expiry }

func (e *Effect[O]) Timeout() time.Duration { return e.Limit }

func (e *Effect[O]) Parallel() int { return e.AtOnce }

func (e *Effect[O]) ClaimsAhead() bool { return e.claimsAhead }

// Parallel reads that attribute, for a kind whose actions can overlap.
func Parallel(b component.Builder) int {
	n := component.Optional(b, "parallel", 1)
	if n < 1 || n > component.MaxParallel {
		b.Fail("parallel", "parallel is from 1 to %d, not %d", component.MaxParallel, n)
	}
	return n
}

func (e *Effect[O]) Release(site component.Site) {
	if releaser, ok := e.Actor.(component.Releaser); ok {
		releaser.Release(site)
	}
}

// Flush follows each round of actions. Only a publisher leaves any unfinished.
func (e *Effect[O]) Flush(ctx context.Context, site component.Site, lease func() error) error {
	if p, ok := e.Actor.(interface {
		Flush(context.Context, component.Site, func() error) error
	}); ok {
		return p.Flush(ctx, site, lease)
	}
	return nil
}

// Answers reads what an effect gets back. Its emit expression sees the cause as request.
type Answers struct {
	Reader      *Reader
	from        *component.Type
	usesRequest bool
	destination uint32
}

func NewAnswers(b component.Builder, from *component.Type) *Answers {
	a := &Answers{Reader: NewReader(b, component.Var{Name: "request", Type: from}), from: from}
	if b.Has("emit") {
		fields, _ := b.Reads("emit", "request")
		a.usesRequest = len(fields) > 0
	}
	return a
}

// ComeFrom says where the answers come from: from what the recipe's expressions give, sent to the place that the constants name.
func (a *Answers) ComeFrom(recipe Recipe, constants ...any) {
	a.destination, a.Reader.Address = FrameOf(constants...), FrameOf(append(constants, recipe.Gist.Sum(nil))...)
}

func (a *Answers) read(ctx component.Context, m Message) (err error) {
	var request component.Value
	if a.usesRequest {
		if request, err = valueOf(m.Request, a.from); err != nil {
			return fmt.Errorf("the action was done, but emit cannot use its answer: %w", err)
		}
	}
	return a.Reader.Read(ctx, m, request)
}

func BuildLog(b component.Builder) component.Processor {
	return (&Effect[string]{Actor: logger{}, Prepare: Text(b, "message", b.From()), Repeatable: true}).Declare(b)
}

// logger writes to the log of the process that it runs in.
type logger struct{}

// logRation is a Site whose log other Bodies may share.
type logRation interface {
	// AdmitLog waits for a line's turn, and returns as much of it as may be written.
	AdmitLog(ctx context.Context, line string) (string, error)
}

func (logger) Probe(component.Site) error { return nil }

func (logger) Perform(ctx context.Context, site component.Site, action component.Action, line string) (*Message, error) {
	var err error
	if rationed, ok := site.(logRation); ok {
		line, err = rationed.AdmitLog(ctx, line)
	}
	if err == nil {
		slog.InfoContext(ctx, "log", "component", site.Component(), "seq", action.Seq, "message", line)
	}
	return nil, err
}

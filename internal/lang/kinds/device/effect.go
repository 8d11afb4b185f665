package device

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"log/slog"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// Actor is the half of an effect that touches the world. Its orders have type O.
type Actor[O any] interface {
	// Perform carries out one order, and returns the answer if there is one.
	Perform(ctx context.Context, site component.Site, action component.Action, order O) (*Message, error)
	component.Prober
}

// Effect joins an actor to the Processor that writes its orders and reads its answers.
type Effect[O any] struct {
	Actor[O]
	// Prepare turns a value into an order, which is saved before it is carried out.
	Prepare func(at Moment, v component.Value) (O, error)
	// Complete, if it is set, adds the block's constants to an order. Before version 7, Perform joined them to it instead.
	// Borrows stands for those, or without Complete for the settings by which Perform changes what an order does.
	Complete func(*O)
	Borrows  int64
	// From is the type of those values, and Recipe stands for what Prepare and Complete make of them.
	From   *component.Type
	Recipe Recipe
	// FormerlyUnsigned is set if orders kept no Recipe before version 7.
	FormerlyUnsigned bool
	// Frame stands for where orders go, and how Perform reads them. From version 7 on, Address does, if it is set.
	Frame   int64
	Address []any
	// Answers is nil if the component emits nothing.
	Answers *Answers
	// Repeatable is the default of that attribute.
	Repeatable bool
	// Limit bounds one action, unless it is 0.
	Limit time.Duration
	// AtOnce is how many actions may be under way at once, if that is over 1.
	AtOnce int
	// LineField is that of shape.Component.
	LineField string

	// orders is the form of its outbox, and said that of an order without its provenance and headers, which may hold a passing token.
	orders, said form[O]
	expiry       time.Duration
	claimsAhead  bool
	// readsVariables is set if an order depends on more than its cause.
	readsVariables bool
	// keptRecipe is the Recipe as such an order keeps it, and shortRecipe as any other does.
	keptRecipe, shortRecipe []byte
	// wording, maker and makers are its Fingerprints.
	wording string
	maker   shape.Maker
	makers  shape.Makers
}

// Declare reads the attributes that every effect has, and makes the block this effect.
func (e *Effect[O]) Declare(b component.Builder) component.Processor {
	e.readsVariables = b.(Variables).ReadsVariables()
	if e.sign(b); b.Language() < wholeSince {
		e.Complete = nil
	}
	e.orders, e.said, e.expiry = orderForm[O](b), formWithout[O]("cause", "headers", "request"), Span(b, "expiry", 0)
	e.claimsAhead = component.Optional(b, "claim_ahead", false)
	spec := component.EffectSpec{Actions: e.orders.saved, Repeatable: component.Optional(b, "repeatable", e.Repeatable)}
	firstInbox := ""
	if e.Answers != nil {
		spec.Results, firstInbox = e.Answers.Reader.messages.saved, formerMessages.saved.String()
	}
	b.(describer).FirstTypes(firstInbox, formerOrders[O]().saved.String())
	b.(describer).Shape().LineField = e.LineField
	b.Effect(e, spec)
	return e
}

// ExpiresAt is when an action that has just begun expires, by this host's clock. It is zero if that is never.
func (e *Effect[O]) ExpiresAt(action component.Action) time.Time {
	if e.expiry == 0 {
		return time.Time{}
	}
	return time.Now().Add(e.expiry - action.Now.Sub(action.Handed))
}

// OutageNotice is the actor's, if it has one.
func (e *Effect[O]) OutageNotice() *component.OutageNotice {
	if teller, ok := e.Actor.(component.OutageTeller); ok {
		return teller.OutageNotice()
	}
	return nil
}

func (e *Effect[O]) Process(ctx component.Context, input int, v component.Value) error {
	if input == component.Inbox {
		answer, taken := e.Answers.Reader.Open(v)
		if err := e.Answers.Reader.Check(answer, taken); err != nil && !e.wouldSend(answer.Sent, answer.Cause) {
			return fmt.Errorf("the action was done, but %w", err)
		}
		answer.Sent.keepBirth(ctx)
		return e.Answers.read(ctx, answer)
	}
	order, err := e.Prepare(MomentOf(ctx), v)
	if err != nil {
		return err
	}
	if e.Complete != nil && !isRehearsal(ctx) {
		e.Complete(&order)
	}
	if origin := originOf(&order); origin != nil {
		if origin.Cause = e.causeOf(ctx.Now(), v); e.orders.isFormer() {
			*origin = origin.folded()
		}
	}
	if v, err = e.orders.encode(order); err == nil {
		ctx.Hand(v)
	}
	return err
}

func (e *Effect[O]) causeOf(now time.Time, v component.Value) *Cause {
	c := &Cause{Now: now.UnixNano(), Frame: e.maker.Goes, Recipe: &e.shortRecipe}
	if data := e.From.Append(nil, v); len(data) <= carriedBytes || e.Answers != nil && e.Answers.usesRequest {
		c.Type, c.Value = new(e.From.String()), &data
	}
	if c.Value == nil || e.readsVariables {
		c.Recipe = &e.keptRecipe
	}
	return c
}

// open splits an action into its order and its cause, which is nil if it has none.
func (e *Effect[O]) open(action component.Value) (order O, cause *Cause) {
	order = e.orders.decode(action)
	if origin := originOf(&order); origin != nil {
		cause, *origin = origin.unfolded().Cause, Provenance{}
	}
	return order, cause
}

func (e *Effect[O]) Act(ctx context.Context, site component.Site, action component.Action) ([]component.Value, error) {
	order, cause := e.open(action.Value)
	older, err := e.makerOf(order, cause)
	var address int64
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
	handed := cmp.Or(action.BeforeOutage, component.Stamp{Nanos: action.Handed.UnixNano(), Epoch: int64(action.Epoch)})
	answer.Cause, answer.Sent = cause, &Sent{Handed: handed, Address: &address}
	return []component.Value{e.Answers.Reader.stampedAs(*answer, cmp.Or(older, &e.Answers.Reader.Stamp))}, nil
}

// addressOf fingerprints where an order goes, and what it says. That is the same in every language.
func (e *Effect[O]) addressOf(order O) (int64, error) {
	said, err := e.said.encode(order)
	if err != nil {
		return 0, err
	}
	return int64(crc32.Update(uint32(e.Answers.destination), crc32.IEEETable, e.said.saved.Append(nil, said))), nil
}

// wouldSend reports whether this block makes the very same action from a cause. The answer is then as good as its own,
// whatever else an edit has changed.
func (e *Effect[O]) wouldSend(action *Sent, cause *Cause) bool {
	order, known := e.wouldMake(cause)
	if !known || action == nil || action.Address == nil {
		return false
	}
	address, err := e.addressOf(order)
	return err == nil && address == *action.Address
}

// wouldMake returns the order that this block makes from a cause, if that says enough.
func (e *Effect[O]) wouldMake(cause *Cause) (order O, known bool) {
	v, err := cause.value(e.From)
	if err != nil || cause.isBare() {
		return order, false
	}
	order, err = e.Prepare(Moment{Now: time.Unix(0, cause.Now)}, v)
	return order, err == nil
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

// Attend begins a tenure, which lasts as long as ctx. Only a publisher needs to know.
func (e *Effect[O]) Attend(ctx context.Context, site component.Site) {
	if p, ok := e.Actor.(interface {
		Attend(context.Context, component.Site)
	}); ok {
		p.Attend(ctx, site)
	}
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
	destination int64
}

func NewAnswers(b component.Builder, from *component.Type) *Answers {
	a := &Answers{Reader: NewReader(b, component.Var{Name: "request", Type: from}), from: from}
	a.Reader.answers = true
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
		if request, err = m.Cause.value(a.from); err != nil {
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

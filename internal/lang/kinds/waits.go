package kinds

import (
	"cmp"

	"github.com/hearthnet/bodyline/component"
)

// The kinds here keep at most one value and one timer for each key.

// held emits once a condition has been true for a while. State under a key means that it is
// true now; without a timer beside it, that this has been announced.
func buildHeld(b component.Builder) component.Processor {
	of, wait := b.From(), readWait(b, "for")
	if !b.Has("when") && !of.Equal(component.BoolType) {
		b.Fail("from", "this emits %s, not bool; say what must hold, as in when = value > 10", of)
	}
	when := exprOr(b, "when", component.BoolType, 0, valueOf(of))
	b.Port("", of)
	ended := b.Port("ended", of)
	b.State(of)
	return waiting{byKeyTimed(b, of, func(ctx component.Context, key string, v component.Value) error {
		isTrue, err := holds(ctx, when, v)
		_, wasTrue := ctx.Load(key)
		_, running := ctx.Timer(key)
		switch {
		case err != nil:
			return err
		case isTrue && !wasTrue:
			ctx.Store(key, v)
			defer wait.hold(ctx, key)
			return wait.start(ctx, key)
		case isTrue && running:
			ctx.Store(key, v)
			wait.hold(ctx, key)
		case !isTrue && wasTrue:
			ctx.Delete(key)
			if ctx.CancelTimer(key); !running {
				ctx.Emit(ended, v)
			}
		}
		return nil
	}, emitSaved), wait}
}

func emitSaved(ctx component.Context, key string) error {
	if v, found := ctx.Load(key); found {
		ctx.Emit(0, v)
	}
	return nil
}

func buildDebounce(b component.Builder) component.Processor {
	of, wait := b.From(), readWait(b, "for")
	b.Port("", of)
	b.State(of)
	b.Passes()
	return waiting{byKeyTimed(b, of, func(ctx component.Context, key string, v component.Value) error {
		ctx.Store(key, v)
		err := wait.start(ctx, key)
		wait.hold(ctx, key)
		return err
	}, func(ctx component.Context, key string) error {
		defer ctx.Delete(key)
		return emitSaved(ctx, key)
	}), wait}
}

// watchdog emits true when its source falls silent, and false when it speaks again. State under
// a key means that it is silent.
type watchdog struct {
	timed
	wait   wait
	hasKey bool
}

func buildWatchdog(b component.Builder) component.Processor {
	w := &watchdog{wait: readWait(b, "for"), hasKey: b.Has("key")}
	w.timed = byKeyTimed(b, b.From(), w.heard, w.missed)
	if b.State(component.BoolType); w.hasKey {
		b.Port("", component.RecordOf(component.Field{Name: "key", Type: component.StringType}, component.Field{Name: "quiet", Type: component.BoolType}))
	} else {
		b.Port("", component.BoolType)
	}
	b.Present(func(key string, _ component.Value) (component.Value, component.Presence) {
		return w.says(key, true), component.Lasting
	})
	return w
}

// Begin starts the wait, so that a source which never speaks is missed too. One that follows variables starts when they are known.
func (w *watchdog) Begin(ctx component.Context) error {
	if w.wait.followed != nil {
		return nil
	}
	return w.listen(ctx)
}

func (w *watchdog) Follow(ctx component.Context, before component.Value) error {
	return cmp.Or(w.wait.move(ctx, before, w), w.listen(ctx))
}

func (w *watchdog) listen(ctx component.Context) error {
	_, quiet := ctx.Load("")
	if _, running := ctx.Timer(""); w.hasKey || quiet || running {
		return nil
	}
	return w.wait.start(ctx, "")
}

func (w *watchdog) heard(ctx component.Context, key string, _ component.Value) error {
	if _, quiet := ctx.Load(key); quiet {
		ctx.Delete(key)
		ctx.Emit(0, w.says(key, false))
	}
	return w.wait.start(ctx, key)
}

func (w *watchdog) missed(ctx component.Context, key string) error {
	ctx.Store(key, component.Bool(true))
	ctx.Emit(0, w.says(key, true))
	return nil
}

func (w *watchdog) says(key string, quiet bool) component.Value {
	if w.hasKey {
		return component.Record(component.String(key), component.Bool(quiet))
	}
	return component.Bool(quiet)
}

// rateLimit passes a number of values in each period, which starts with the first of them.
type rateLimit struct {
	count      int64
	every      wait
	keepLatest bool
	dropped    int
}

func buildRateLimit(b component.Builder) component.Processor {
	of := b.From()
	r := &rateLimit{
		count: positiveOr[int64](b, "count", 1), every: readWait(b, "every"),
		keepLatest: choice(b, "excess", "drop", "latest") == "latest",
	}
	if r.keepLatest && r.every.followed != nil {
		b.Fail("every", `with excess = "latest", every must be a constant`)
	}
	b.Port("", of)
	r.dropped = b.Port("dropped", of)
	b.State(component.RecordOf(component.Field{Name: "passed", Type: component.IntType}, component.Field{Name: "waiting", Type: component.ListOf(of)}))
	return waiting{byKeyTimed(b, of, r.take, r.expire), r.every}
}

func (r *rateLimit) load(ctx component.Context, key string) (passed int64, kept component.Value) {
	if state, found := ctx.Load(key); found {
		return state.Index(0).Int(), state.Index(1)
	}
	return 0, component.List()
}

func (r *rateLimit) take(ctx component.Context, key string, v component.Value) error {
	passed, kept := r.load(ctx, key)
	if passed == 0 {
		if err := r.every.start(ctx, key); err != nil {
			return err
		}
	}
	if passed >= r.count && !r.keepLatest {
		ctx.Emit(r.dropped, v)
		return nil
	}
	for _, overtaken := range kept.Items() {
		ctx.Emit(r.dropped, overtaken)
	}
	if passed < r.count {
		ctx.Emit(0, v)
		ctx.Store(key, component.Record(component.Int(passed+1), component.List()))
	} else {
		ctx.Store(key, component.Record(component.Int(passed), component.List(v)))
		r.every.hold(ctx, key)
	}
	return nil
}

func (r *rateLimit) expire(ctx component.Context, key string) error {
	_, kept := r.load(ctx, key)
	if ctx.Delete(key); kept.Len() == 0 {
		return nil
	}
	return r.take(ctx, key, kept.Index(0))
}

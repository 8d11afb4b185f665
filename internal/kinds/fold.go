package kinds

import "github.com/hearthnet/bodyline/component"

// maxWidenings bounds the search for a state type. Each round widens some part for good.
const maxWidenings = 8

// fold keeps one state for each key.
type fold struct {
	key, start, next *component.Expr
	when, emit       *component.Expr // either may be nil
}

func buildFold(b component.Builder) component.Processor {
	f, vars := readFold(b)
	emitted := vars[1].Type
	if f.emit = optionalExpr(b, "emit", b.Declared(), vars...); f.emit != nil {
		emitted = f.emit.Type()
	}
	b.Port("", emitted)
	return f
}

// readFold reads all but emit, and returns the variables value, state and previous.
func readFold(b component.Builder) (*fold, []component.Var) {
	in := valueOf(b.From())
	state := component.Var{Name: "state", Type: stateType(b, in)}
	vars := []component.Var{in, state, {Name: "previous", Type: state.Type}}
	b.State(state.Type)
	return &fold{
		key:   b.Key(in),
		start: b.Expr("start", state.Type, in),
		next:  b.Expr("next", state.Type, in, state),
		when:  optionalExpr(b, "when", component.BoolType, vars...),
	}, vars
}

// stateType returns the type that the block states, or else the narrowest that holds start and
// all that next can make of it: a sum that starts at 0 becomes a float if floats are added.
func stateType(b component.Builder, in component.Var) *component.Type {
	if b.Has("state") {
		return b.Type("state")
	}
	if b.Has("type") && !b.Has("emit") {
		return b.Declared()
	}
	of := b.Expr("start", nil, in).Type()
	for range maxWidenings {
		next := b.Expr("next", nil, in, component.Var{Name: "state", Type: of}).Type()
		wider, ok := component.Unify(of, next)
		if !ok {
			b.Fail("next", "next is %s, but start is %s; make them agree, or give their type with state = ...", next, of)
		}
		if wider.Equal(of) {
			return wider
		}
		of = wider
	}
	b.Fail("next", "the type of the state grows with every value; give it with state = ...")
	return nil
}

// advance folds v into its key's state, and reports whether to emit.
func (f *fold) advance(ctx component.Context, v component.Value) (state, previous component.Value, emits bool, err error) {
	now := ctx.Now()
	key, err := f.key.Eval(now, v)
	if err != nil {
		return state, previous, false, err
	}
	previous, found := ctx.Load(key.Text())
	if !found {
		if previous, err = f.start.Eval(now, v); err != nil {
			return state, previous, false, err
		}
	}
	if state, err = f.next.Eval(now, v, previous); err != nil {
		return state, previous, false, err
	}
	ctx.Store(key.Text(), state)
	emits, err = holds(ctx, f.when, v, state, previous)
	return state, previous, emits, err
}

func (f *fold) Process(ctx component.Context, _ int, v component.Value) error {
	state, previous, emits, err := f.advance(ctx, v)
	switch {
	case !emits:
		return err
	case f.emit != nil:
		return emit(ctx, f.emit, v, state, previous)
	}
	ctx.Emit(0, state)
	return nil
}

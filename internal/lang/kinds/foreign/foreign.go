// Package foreign prepares a call of code in another language, which sees one value and one key's state, as JSON.
package foreign

import (
	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/resident"
	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/wrapped"
)

// maxGivenBytes leaves room for the longest text, all in escapes.
const maxGivenBytes = 128 << 20

// Signature is what a block says of its code. State is nil if that keeps none.
type Signature struct {
	In, Out, State *component.Type
	key            *component.Expr
	mostOmitted    int64
	// guarded is set if its state is stored as resident.Guarded.
	guarded bool
}

// Build is Read and Declare, for code that has no secrets.
func Build(b component.Builder) Signature {
	s := Read(b)
	s.Declare(b, false)
	return s
}

// Read reads a block's from, type, state and key, and gives it its port.
func Read(b component.Builder) Signature {
	s := Signature{In: b.From(), Out: b.Type("type")}
	if b.Has("state") {
		s.State, s.key = b.Type("state"), b.Key(component.Var{Name: "value", Type: s.In})
	}
	b.Port("", s.Out)
	s.mostOmitted = max(mostOmitted(s.Out), mostOmitted(s.State))
	return s
}

// Declare gives the block its state, if it has any.
func (s *Signature) Declare(b component.Builder, hasSecrets bool) {
	if s.guarded = s.State != nil && hasSecrets && b.Language() >= resident.GuardedSince; s.guarded {
		b.State(resident.Guarded(s.State))
	} else if s.State != nil {
		b.State(s.State)
	}
}

// Store replaces a key's state, which has some secrets in it.
func (s *Signature) Store(ctx component.Context, key string, state component.Value, secrets []string) {
	if s.guarded {
		state = resident.Guard(state, secrets)
	}
	ctx.Store(key, state)
}

// Given is what the code gets in one call. Saved is nil if the key has no state.
type Given struct {
	Value, Saved []byte
	Key          string
	// Secrets are those that were in the state as it was stored.
	Secrets []string
}

// Give loads a value's state, and writes the value itself after head. The code must not be called unless it is ready.
// If it is not, and there is no error, the state was not at hand, and the call will be made again with it.
func (s *Signature) Give(ctx component.Context, head []byte, v component.Value) (g Given, ready bool, _ error) {
	var whole bool
	if g.Value, whole = write(ctx, head, s.In, v); whole && s.State != nil {
		key, err := ctx.Evaluator().Eval(s.key, v)
		if err != nil {
			return g, false, err
		}
		g.Key = key.Text()
		if state, found := ctx.Load(g.Key); found {
			if s.guarded {
				state, g.Secrets = resident.Unguard(state)
			}
			g.Saved, whole = write(ctx, nil, s.State, state)
		}
	}
	if !whole {
		return g, false, value.ErrLongJSON
	}
	apart, isApart := wrapped.As[interface{ Missed() bool }](ctx)
	return g, !isApart || !apart.Missed(), nil
}

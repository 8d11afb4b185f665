package kinds

import (
	"strings"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// keyedFunc handles a value whose key has been computed.
type keyedFunc func(ctx component.Context, key string, v component.Value) error

// keyed gives a behaviour separate state for each value of the block's key attribute.
type keyed struct {
	key  *component.Expr
	take keyedFunc
}

func byKey(b component.Builder, of *component.Type, take keyedFunc) keyed {
	return keyed{b.Key(valueOf(of)), take}
}

func (k keyed) Process(ctx component.Context, _ int, v component.Value) error {
	key, err := ctx.Evaluator().Eval(k.key, v)
	if err != nil {
		return err
	}
	return k.take(ctx, key.Text(), v)
}

// timed is keyed, with one timer for each key.
type timed struct {
	keyed
	expire func(ctx component.Context, key string) error
}

func byKeyTimed(b component.Builder, of *component.Type, take keyedFunc, expire func(component.Context, string) error) timed {
	return timed{byKey(b, of, take), expire}
}

func (t timed) Wake(ctx component.Context, key string, _ time.Time) error {
	if rest, moves := strings.CutPrefix(key, shape.Sequel); moves {
		return moveOn(ctx, rest)
	}
	return t.expire(ctx, key)
}

// later returns the time d from now, or the last one that a value can hold.
func later(from time.Time, d time.Duration) time.Time {
	if at := from.Add(d); at.Year() <= 2261 {
		return at
	}
	return time.Date(2261, time.December, 31, 0, 0, 0, 0, time.UTC)
}

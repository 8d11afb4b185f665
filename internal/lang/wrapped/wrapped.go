// Package wrapped finds the optional methods of a component.Context, which one that wraps it would hide.
package wrapped

import "github.com/hearthnet/bodyline/component"

// Context stands for another within the same call.
type Context interface{ Unwrap() component.Context }

// As returns the outermost Context that is a T.
func As[T any](ctx component.Context) (T, bool) {
	for {
		found, is := ctx.(T)
		wrapper, wraps := ctx.(Context)
		if is || !wraps {
			return found, is
		}
		ctx = wrapper.Unwrap()
	}
}

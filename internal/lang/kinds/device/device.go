// Package device holds what the built-in kinds that touch the world have in common: messages,
// effects, secrets and connections. Those kinds are in the packages below it, except for log.
//
// Each has two halves. Its Processor evaluates the program's expressions and reads payloads,
// inside the Body's promises. Its Source or Effect only moves bytes, and alone sees secrets.
package device

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// The capabilities that kinds imply.
const (
	NeedSensor = "sensor"
	NeedFiles  = "files"
	NeedExec   = "exec"
)

const (
	// MaxPayload bounds one message, line, response or command's output.
	MaxPayload     = shape.MaxPayloadBytes
	DefaultTimeout = 10 * time.Second
	dialTimeout    = 3 * time.Second
)

// Codec returns the codec of one of this package's own types.
func Codec[T any]() component.Codec[T] {
	c, err := component.CodecOf[T]()
	if err != nil {
		panic(err)
	}
	return c
}

// Choice reads an attribute that is one of a few words.
func Choice(b component.Builder, attribute, fallback string, words ...string) string {
	word := component.Optional(b, attribute, fallback)
	if !slices.Contains(words, word) {
		b.Fail(attribute, `%s is one of "%s", not %q`, attribute, strings.Join(words, `", "`), word)
	}
	return word
}

// OneOf returns which of some attributes is set, and requires that exactly one is.
func OneOf(b component.Builder, attributes ...string) string {
	set := slices.DeleteFunc(slices.Clone(attributes), func(name string) bool { return !b.Has(name) })
	if len(set) == 0 {
		b.Fail("", "set one of %s", strings.Join(attributes, ", "))
	}
	if len(set) > 1 {
		b.Fail(set[1], "%s and %s cannot both be set", set[0], set[1])
	}
	return set[0]
}

// Span reads an optional duration that is above zero.
func Span(b component.Builder, attribute string, fallback time.Duration) time.Duration {
	d := component.Optional(b, attribute, fallback)
	if d <= 0 && b.Has(attribute) {
		b.Fail(attribute, "%s must be above zero", attribute)
	}
	return d
}

// Renderer makes text from a value.
type Renderer func(at Moment, v component.Value) (string, error)

// Text compiles an attribute over a value of type from. It renders text bare and the rest as
// JSON. Without the attribute, it renders the value itself.
func Text(b component.Builder, attribute string, from *component.Type) Renderer {
	return Render(ValueOr(b, attribute, from))
}

// Render renders text bare, and the rest as JSON.
func Render(e *component.Expr) Renderer {
	return func(at Moment, v component.Value) (string, error) {
		result, err := at.Eval(e, v)
		if err != nil {
			return "", err
		}
		return e.Type().Format(result), nil
	}
}

func Blank(Moment, component.Value) (string, error) { return "", nil }

// TextOrBlank is text for an attribute whose absence means no text.
func TextOrBlank(b component.Builder, attribute string, from *component.Type) Renderer {
	if !b.Has(attribute) {
		return Blank
	}
	return Text(b, attribute, from)
}

// AsJSON renders the value itself as JSON, even if it is text.
func AsJSON(from *component.Type) Renderer {
	return func(_ Moment, v component.Value) (string, error) { return string(from.AppendJSON(nil, v)), nil }
}

// Words compiles an optional attribute that is a list of strings.
func Words(b component.Builder, attribute string, from *component.Type) func(Moment, component.Value) ([]string, error) {
	if !b.Has(attribute) {
		return func(Moment, component.Value) ([]string, error) { return nil, nil }
	}
	e := b.Expr(attribute, value.ListOf(value.StringType), component.Var{Name: "value", Type: from})
	return func(at Moment, v component.Value) (list []string, err error) {
		if v, err = at.Eval(e, v); err != nil {
			return nil, err
		}
		for _, item := range v.Items() {
			list = append(list, item.Text())
		}
		return list, nil
	}
}

// Repeat calls f now and then at intervals, until it fails or ctx ends.
func Repeat(ctx context.Context, every time.Duration, f func() error) error {
	ticker := time.NewTicker(every)
	defer ticker.Stop()
	for ctx.Err() == nil {
		if err := f(); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
	return ctx.Err()
}

func FileName(b component.Builder, attribute string) string {
	name := component.Required[string](b, attribute)
	if name == "" || strings.ContainsRune(name, 0) {
		b.Fail(attribute, "%q is not a file name", name)
	}
	return name
}

func Union(lists ...[]string) []string {
	all := slices.Concat(lists...)
	slices.Sort(all)
	return slices.Compact(all)
}

// Package device holds the built-in kinds that touch the world: sensors, files, commands, HTTP
// and MQTT.
//
// Each has two halves. Its Processor evaluates the program's expressions and reads payloads,
// inside the Body's promises. Its Source or Effect only moves bytes, and alone sees secrets.
package device

import (
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// The capabilities that kinds imply.
const (
	needSensor = "sensor"
	needFiles  = "files"
	needExec   = "exec"
)

const (
	// maxPayload bounds one message, line, response or command's output.
	maxPayload     = 1 << 20
	defaultTimeout = 10 * time.Second
	dialTimeout    = 3 * time.Second
)

// Kinds returns the kinds in this package.
func Kinds() []component.Kind {
	return []component.Kind{
		{Name: "sensor", Build: buildSensor},
		{Name: "mqtt_in", Build: buildMQTTIn},
		{Name: "mqtt_out", Build: buildMQTTOut},
		{Name: "http", Build: buildHTTP},
		{Name: "request", Build: buildRequest},
		{Name: "notify", Build: buildNotify},
		{Name: "file", Build: buildFile},
		{Name: "exec", Build: buildExec},
		{Name: "log", Build: buildLog},
	}
}

// codec returns the codec of one of this package's own types.
func codec[T any]() component.Codec[T] {
	c, err := component.CodecOf[T]()
	if err != nil {
		panic(err)
	}
	return c
}

// choice reads an attribute that is one of a few words.
func choice(b component.Builder, attribute, fallback string, words ...string) string {
	word := component.Optional(b, attribute, fallback)
	if !slices.Contains(words, word) {
		b.Fail(attribute, `%s is one of "%s", not %q`, attribute, strings.Join(words, `", "`), word)
	}
	return word
}

// oneOf returns which of some attributes is set, and requires that exactly one is.
func oneOf(b component.Builder, attributes ...string) string {
	set := slices.DeleteFunc(slices.Clone(attributes), func(name string) bool { return !b.Has(name) })
	if len(set) == 0 {
		b.Fail("", "set one of %s", strings.Join(attributes, ", "))
	}
	if len(set) > 1 {
		b.Fail(set[1], "%s and %s cannot both be set", set[0], set[1])
	}
	return set[0]
}

// span reads an optional duration that is above zero.
func span(b component.Builder, attribute string, fallback time.Duration) time.Duration {
	d := component.Optional(b, attribute, fallback)
	if d <= 0 && b.Has(attribute) {
		b.Fail(attribute, "%s must be above zero", attribute)
	}
	return d
}

// renderer makes text from a value.
type renderer func(now time.Time, v component.Value) (string, error)

// text compiles an attribute over a value of type from. It renders text bare and the rest as
// JSON. Without the attribute, it renders the value itself.
func text(b component.Builder, attribute string, from *component.Type) renderer {
	if !b.Has(attribute) {
		return func(_ time.Time, v component.Value) (string, error) { return from.Format(v), nil }
	}
	return render(b.Expr(attribute, nil, component.Var{Name: "value", Type: from}))
}

func render(e *component.Expr) renderer {
	return func(now time.Time, v component.Value) (string, error) {
		result, err := e.Eval(now, v)
		if err != nil {
			return "", err
		}
		return e.Type().Format(result), nil
	}
}

func blank(time.Time, component.Value) (string, error) { return "", nil }

// textOrBlank is text for an attribute whose absence means no text.
func textOrBlank(b component.Builder, attribute string, from *component.Type) renderer {
	if !b.Has(attribute) {
		return blank
	}
	return text(b, attribute, from)
}

// asJSON renders the value itself as JSON, even if it is text.
func asJSON(from *component.Type) renderer {
	return func(_ time.Time, v component.Value) (string, error) { return string(from.AppendJSON(nil, v)), nil }
}

// words compiles an optional attribute that is a list of strings.
func words(b component.Builder, attribute string, from *component.Type) func(time.Time, component.Value) ([]string, error) {
	if !b.Has(attribute) {
		return func(time.Time, component.Value) ([]string, error) { return nil, nil }
	}
	e := b.Expr(attribute, value.ListOf(value.StringType), component.Var{Name: "value", Type: from})
	return func(now time.Time, v component.Value) (list []string, err error) {
		if v, err = e.Eval(now, v); err != nil {
			return nil, err
		}
		for _, item := range v.Items() {
			list = append(list, item.Text())
		}
		return list, nil
	}
}

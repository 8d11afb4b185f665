package device

import (
	"slices"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// ShowAction returns an order as reports should have it: its request is the value that asked for it, or is left out if that was not kept.
func (e *Effect[O]) ShowAction(action component.Value) (*component.Type, component.Value) {
	saved, order := e.orders.Type(), e.orders.Decode(action)
	withCause, ok := any(&order).(caused)
	if !ok {
		return saved, action
	}
	at, _ := saved.FieldIndex("request")
	fields, values := slices.Clone(saved.Fields()), slices.Clone(action.Items())
	asked, err := valueOf(*withCause.Cause(), e.From)
	if fields[at].Type, values[at] = e.From, asked; err != nil {
		fields, values = slices.Delete(fields, at, at+1), slices.Delete(values, at, at+1)
	}
	return value.RecordOf(fields...), value.Record(values...)
}

// ShowResult returns an answer that cannot be emitted, as the error stream should have it: what the
// device said, and the value that asked for it if that was kept.
func (e *Effect[O]) ShowResult(result component.Value) (*component.Type, component.Value) {
	var fields []value.Field
	var values []component.Value
	add := func(name string, t *component.Type, v component.Value) { // in the order of their names
		fields, values = append(fields, value.Field{Name: name, Type: t}), append(values, v)
	}
	m, _ := e.Answers.Reader.Open(result)
	switch {
	case OrZero(m.Oversize):
		add("oversize", value.BoolType, value.Bool(true))
	case m.Binary != nil:
		add("binary", value.BytesType, value.Bytes(*m.Binary))
	default:
		add("payload", value.StringType, value.String(m.Payload))
	}
	_, request := unwrapSent(m.Request)
	if asked, err := valueOf(request, e.Answers.from); err == nil {
		add("request", e.Answers.from, asked)
	}
	return value.RecordOf(fields...), value.Record(values...)
}

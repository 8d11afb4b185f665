package device

import (
	"slices"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// ShowAction returns an order as reports should have it: its request is the value that asked for it, or is left out if that was not kept.
func (e *Effect[O]) ShowAction(action component.Value) (*component.Type, component.Value) {
	order, cause := e.open(action)
	said, err := e.said.encode(order)
	if err != nil || e.orders.isBare() {
		return e.orders.saved, action
	}
	asked, err := cause.value(e.From)
	if err != nil {
		return e.said.saved, said
	}
	shown := value.RecordOf(append(slices.Clone(e.said.saved.Fields()), value.Field{Name: "request", Type: e.From})...)
	at, _ := shown.FieldIndex("request")
	return shown, value.Record(slices.Insert(slices.Clone(said.Items()), at, asked)...)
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
	if asked, err := m.Cause.value(e.Answers.from); err == nil {
		add("request", e.Answers.from, asked)
	}
	return value.RecordOf(fields...), value.Record(values...)
}

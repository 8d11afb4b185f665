package device

import (
	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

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
	if asked, err := valueOf(keepAge(nil, m.Request), e.Answers.from); err == nil {
		add("request", e.Answers.from, asked)
	}
	return value.RecordOf(fields...), value.Record(values...)
}

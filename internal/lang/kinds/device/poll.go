package device

import (
	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// PollKey is the same for two orders if they send the same, and their answers would be read alike.
// It is empty for a file or a log, which is a record of all that came.
func (e *Effect[O]) PollKey(action component.Value) string {
	order, cause := e.open(action)
	if _, records := e.Actor.(recorder); originOf(&order) == nil || records {
		return ""
	}
	sent, err := e.orders.encode(order)
	if err != nil {
		return ""
	}
	key := e.orders.saved.Append(nil, sent)
	// A tick only dates its answer. Any other value may choose what is read from it.
	if e.Answers != nil && e.Answers.usesRequest && e.From.Kind() != value.KindTime {
		v, err := cause.value(e.From)
		if err != nil {
			return ""
		}
		key = e.From.Append(key, v)
	}
	return string(key)
}

// recorder is an Actor that must get every order, even one that equals the next.
type recorder interface{ KeepsRecord() }

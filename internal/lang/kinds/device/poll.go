package device

import (
	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// PollKey is the same for two orders if they send the same, and their answers would be read alike.
// It is empty for a file or a log, which is a record of all that came.
func (e *Effect[O]) PollKey(action component.Value) string {
	order := e.orders.Decode(action)
	carrier, ok := any(&order).(caused)
	if _, records := e.Actor.(recorder); !ok || records {
		return ""
	}
	request := *carrier.Cause()
	*carrier.Cause() = nil
	sent, err := e.orders.Encode(order)
	if err != nil {
		return ""
	}
	key := e.orders.Type().Append(nil, sent)
	// A tick only dates its answer. Any other value may choose what is read from it.
	if e.Answers != nil && e.Answers.usesRequest && e.From.Kind() != value.KindTime {
		v, err := valueOf(request, e.From)
		if err != nil {
			return ""
		}
		key = e.From.Append(key, v)
	}
	return string(key)
}

// recorder is an Actor that must get every order, even one that equals the next.
type recorder interface{ KeepsRecord() }

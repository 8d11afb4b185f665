package kinds

import (
	"time"

	"github.com/hearthnet/bodyline/component"
)

// presentEmitted gives a present value to a kind whose emit is left out or needs nothing but the state.
func presentEmitted(b component.Builder, state *component.Type) {
	if !b.Has("emit") {
		b.Present(component.StateIsPresent)
	} else if e := b.Lasting("emit", component.Var{Name: "state", Type: state}); e != nil {
		b.Present(func(state component.Value) (component.Value, component.Presence) {
			v, err := e.Eval(time.Time{}, state)
			if err != nil {
				return v, component.Absent
			}
			return v, component.Lasting
		})
	}
}

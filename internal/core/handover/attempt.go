package handover

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
)

// attempt is the Context for one of the many values in a call, so that it can fail alone.
// It holds back emissions and state. Timers are set at once, since a kind may go on to backdate them.
type attempt struct {
	component.Context
	// state has nil for a key that is deleted.
	state        map[string]*component.Value
	writes, undo []func()
}

// processAlone gives a component one value, which leaves no trace if it fails.
func processAlone(ctx component.Context, processor component.Processor, input int, v component.Value) error {
	a := &attempt{Context: ctx, state: map[string]*component.Value{}}
	if err := processor.Process(a, input, v); err != nil {
		for _, undo := range slices.Backward(a.undo) {
			undo()
		}
		return err
	}
	for _, write := range a.writes {
		write()
	}
	return nil
}

func (a *attempt) Unwrap() component.Context { return a.Context }

func (a *attempt) Emit(port int, v component.Value) {
	v = v.Clone()
	a.writes = append(a.writes, func() { a.Context.Emit(port, v) })
}

func (a *attempt) Hand(v component.Value) {
	v = v.Clone()
	a.writes = append(a.writes, func() { a.Context.Hand(v) })
}

func (a *attempt) Load(key string) (component.Value, bool) {
	switch v, written := a.state[key]; {
	case !written:
		return a.Context.Load(key)
	case v == nil:
		return component.Value{}, false
	default:
		return *v, true
	}
}

func (a *attempt) Store(key string, v component.Value) {
	v = v.Clone()
	a.state[key], a.writes = &v, append(a.writes, func() { a.Context.Store(key, v) })
}

func (a *attempt) Delete(key string) {
	a.state[key], a.writes = nil, append(a.writes, func() { a.Context.Delete(key) })
}

func (a *attempt) SetTimer(name string, due time.Time) {
	a.keepTimer(name)
	a.Context.SetTimer(name, due)
}

func (a *attempt) CancelTimer(name string) {
	a.keepTimer(name)
	a.Context.CancelTimer(name)
}

func (a *attempt) keepTimer(name string) {
	if due, set := a.Timer(name); set {
		a.undo = append(a.undo, func() { a.Context.SetTimer(name, due) })
	} else {
		a.undo = append(a.undo, func() { a.Context.CancelTimer(name) })
	}
}

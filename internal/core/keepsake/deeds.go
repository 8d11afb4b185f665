package keepsake

import (
	"strings"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// deedBytes is about the memory that one takes beyond its key and value.
const deedBytes = 128

// SumOfState tells apart any two states that differ in these keys.
func SumOfState(t *component.Type, keys []string, load func(string) (component.Value, bool)) (sum ident.Hash) {
	var text []byte
	for _, key := range keys {
		v, found := load(key)
		if text = wire.AppendBool(append(text[:0], sum[:]...), found); found {
			text = t.Append(text, v)
		}
		sum = ident.Sum(text)
	}
	return sum
}

// Emit notes a value for a port, or for the outbox, which comes after those.
func (r *Result) Emit(of *component.Instance, outlet int, t *component.Type, v component.Value) {
	if outlet == len(of.Ports) {
		r.note(t, v, component.Context.Hand)
	} else {
		r.note(t, v, func(ctx component.Context, v component.Value) { ctx.Emit(outlet, v) })
	}
}

// Store notes a key's new value.
func (r *Result) Store(key string, t *component.Type, v component.Value) {
	key, r.Bytes = strings.Clone(key), r.Bytes+len(key)
	r.note(t, v, func(ctx component.Context, v component.Value) { ctx.Store(key, v) })
}

// Delete notes a key's removal.
func (r *Result) Delete(key string) { r.noteName(key, component.Context.Delete) }

// SetTimer notes when a timer is to fire.
func (r *Result) SetTimer(name string, at time.Time) {
	r.noteName(name, func(ctx component.Context, name string) { ctx.SetTimer(name, at) })
}

// CancelTimer notes a timer's end.
func (r *Result) CancelTimer(name string) { r.noteName(name, component.Context.CancelTimer) }

// Report notes a cause for the error stream.
func (r *Result) Report(cause string) { r.noteName(cause, component.Context.Report) }

func (r *Result) noteName(name string, use func(component.Context, string)) {
	name, r.Bytes = strings.Clone(name), r.Bytes+len(name)+deedBytes
	r.deeds = append(r.deeds, func(ctx component.Context) error {
		use(ctx, name)
		return nil
	})
}

// note keeps a value encoded, since its memory may be the call's.
func (r *Result) note(t *component.Type, v component.Value, use func(component.Context, component.Value)) {
	encoded := t.Append(make([]byte, 0, v.Size()), v)
	r.Bytes += len(encoded) + deedBytes
	r.deeds = append(r.deeds, func(ctx component.Context) error {
		v, err := t.DecodeState(encoded)
		if err == nil {
			use(ctx, v)
		}
		return err
	})
}

// Repeat does again what was noted, in order.
func (r *Result) Repeat(ctx component.Context) error {
	for _, do := range r.deeds {
		if err := do(ctx); err != nil {
			return err
		}
	}
	return nil
}

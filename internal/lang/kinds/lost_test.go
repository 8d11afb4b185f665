package kinds

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// forgetful is a Context whose state can lose a key, as a recovery without its blob does.
type forgetful struct {
	component.Context
	evaluator component.Evaluator
	state     map[string]component.Value
	now       time.Time
	emitted   []int64
}

func (f *forgetful) Now() time.Time                      { return f.now }
func (f *forgetful) Evaluator() *component.Evaluator     { return &f.evaluator }
func (f *forgetful) Stamp(at time.Time) component.Stamp  { return component.Stamp{Nanos: at.UnixNano()} }
func (f *forgetful) When(s component.Stamp) time.Time    { return time.Unix(0, s.Nanos) }
func (f *forgetful) Store(key string, v component.Value) { f.state[key] = v }
func (f *forgetful) Delete(key string)                   { delete(f.state, key) }
func (f *forgetful) SetTimer(string, time.Time)          {}
func (f *forgetful) Timer(string) (time.Time, bool)      { return time.Time{}, false }
func (f *forgetful) Emit(_ int, v component.Value)       { f.emitted = append(f.emitted, v.Int()) }

func (f *forgetful) Load(key string) (component.Value, bool) {
	v, found := f.state[key]
	return v, found
}

func TestADelayEmitsNothingForAnItemThatIsLost(t *testing.T) {
	ctx := &forgetful{state: map[string]component.Value{}, now: time.Unix(100, 0)}
	ctx.evaluator.Arena = new(value.Arena)
	d := delay{wait: wait{constant: time.Second}}
	for n := range int64(3) {
		if err := d.Process(ctx, 0, component.Int(n+1)); err != nil {
			t.Fatal(err)
		}
	}
	delete(ctx.state, "1:")
	ctx.now = ctx.now.Add(time.Minute)
	for range 3 {
		if err := d.Wake(ctx, "", ctx.now); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(ctx.emitted, []int64{1, 3}) || len(ctx.state) > 0 {
		t.Fatalf("it emitted %v, and kept %v", ctx.emitted, slices.Collect(maps.Keys(ctx.state)))
	}
}

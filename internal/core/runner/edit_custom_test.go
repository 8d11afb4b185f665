package runner

import (
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

func tallyOf[S any](count func(*S) *int64) component.Kind {
	return component.Kind{Name: "tally", Build: func(b component.Builder) component.Processor {
		b.From()
		out, saved := component.Emits[int64](b), component.Keeps[S](b)
		b.Present(func(_ string, state component.Value) (component.Value, component.Presence) {
			return state.Items()[0], component.Lasting
		})
		return component.ProcessFunc(func(ctx component.Context, _ int, _ component.Value) error {
			state, _ := saved.Load(ctx, "")
			*count(&state)++
			if err := saved.Store(ctx, "", state); err != nil {
				return err
			}
			return out.Emit(ctx, *count(&state))
		})
	}}
}

type counted struct{ Count int64 }

var firstTally = tallyOf(func(s *counted) *int64 { return &s.Count })

func tallied(more string) string {
	return `input "in" { type = int }; tally "t" {; from = in;` + more + `;}; output "out" { from = t };`
}

func TestTheNextVersionOfAGoKindTakesOverItsState(t *testing.T) {
	type wider struct {
		counted
		Note *string
	}
	type other struct{ Total int64 }
	for migrate, next := range map[string]component.Kind{
		"":                                  tallyOf(func(s *wider) *int64 { return &s.Count }),
		"migrate = { total = state.count }": tallyOf(func(s *other) *int64 { return &s.Total }),
	} {
		o := newOwner(t, tallied(""), firstTally)
		o.tell("in", "0", "0")
		o.build(next)
		o.put(tallied(migrate))
		o.tell("in", "0")
		o.shows("out", "1 2 3")
	}
}

func TestAGoKindsSlotFollowsItsSource(t *testing.T) {
	type slots struct{ A, B []int64 }
	pair := component.Kind{Name: "pair", Build: func(b component.Builder) component.Processor {
		b.Latest(b.Link("a"), "a")
		b.Latest(b.Link("b"), "b")
		out, saved := component.Emits[slots](b), component.Keeps[slots](b)
		return component.ProcessFunc(func(ctx component.Context, input int, v component.Value) error {
			state, _ := saved.Load(ctx, "")
			*[]*[]int64{&state.A, &state.B}[input] = []int64{v.Int()}
			if err := saved.Store(ctx, "", state); err != nil {
				return err
			}
			return out.Emit(ctx, state)
		})
	}}
	reading := func(b string) string {
		return `input "x" { type = int }; input "y" { type = int }; input "z" { type = int }; pair "p" {; a = x; b = ` + b + `;}; output "out" { from = p }`
	}
	o := newOwner(t, reading("y"), pair)
	o.tell("y", "99")
	o.put(reading("z"))
	o.tell("x", "1")
	o.shows("out", `{"a":[],"b":[99]} {"a":[1],"b":[]}`)
}

func TestANewReaderGetsAGoKindsPresentValue(t *testing.T) {
	if known.Bug(t, "later has , not 1") {
		return
	}
	o := newOwner(t, tallied(""), firstTally)
	o.tell("in", "0")
	o.put(tallied("") + `output "later" { from = t }`)
	o.shows("later", "1")
}

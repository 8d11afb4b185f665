package runner

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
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

type slots struct{ A, B []int64 }

var pair = component.Kind{Name: "pair", Build: func(b component.Builder) component.Processor {
	b.Latest(b.Link("a"), "a")
	b.Latest(b.Link("b"), "b")
	out, saved := component.Emits[slots](b), component.Keeps[slots](b)
	b.Present(component.StateIsPresent)
	return component.ProcessFunc(func(ctx component.Context, input int, v component.Value) error {
		state, _ := saved.Load(ctx, "")
		*[]*[]int64{&state.A, &state.B}[input] = []int64{v.Int()}
		if err := saved.Store(ctx, "", state); err != nil {
			return err
		}
		return out.Emit(ctx, state)
	})
}}

func paired(b string) string {
	return `input "x" { type = int }; input "y" { type = int }; input "z" { type = int }; pair "p" {; a = x; b = ` + b + `;}; output "out" { from = p };`
}

func TestAGoKindsSlotFollowsItsSource(t *testing.T) {
	o := newOwner(t, paired("y"), pair)
	o.tell("y", "99")
	o.put(paired("z"))
	o.tell("x", "1")
	o.shows("out", `{"a":[],"b":[99]} {"a":[1],"b":[]}`)
}

func TestAGoKindWithSlotsGivesItsPresentValue(t *testing.T) {
	o := newOwner(t, paired("y"), pair)
	o.tell("y", "99")
	o.put(paired("y") + `output "later" { from = p }`)
	o.shows("later", `{"a":[],"b":[99]}`)
}

func TestANewReaderGetsAGoKindsPresentValue(t *testing.T) {
	o := newOwner(t, tallied(""), firstTally)
	o.tell("in", "0")
	o.put(tallied("") + `output "later" { from = t }`)
	o.shows("later", "1")
}

// addReaderWithoutTheKind deploys an output behind the component t, and runs it on a host that has only the built-in kinds.
func (o *owner) addReaderWithoutTheKind() {
	o.running = o.checked(tallied("")+`output "later" { from = t }`, false)
	o.command(record.Command{Deploy: &record.Deploy{Program: o.running}})
	o.build()
	o.without("t")
}

func TestAStateThatIsThePresentValueNeedsNoKindOnTheReadersHost(t *testing.T) {
	latch := component.Kind{Name: "tally", Build: func(b component.Builder) component.Processor {
		b.State(b.From())
		b.Port("", component.IntType)
		b.Present(component.StateIsPresent)
		return component.ProcessFunc(func(ctx component.Context, _ int, v component.Value) error {
			ctx.Store("", v)
			ctx.Emit(0, v)
			return nil
		})
	}}
	o := newOwner(t, tallied(""), latch)
	o.tell("in", "7")
	o.addReaderWithoutTheKind()
	o.shows("later", "7")
}

func TestAReaderSaysSoIfItsHostCannotWorkOutAPresentValue(t *testing.T) {
	o := newOwner(t, tallied(""), firstTally)
	o.tell("in", "0")
	o.addReaderWithoutTheKind()
	if failures := fmt.Sprintf("%s", o.outbox("errors")); !strings.Contains(failures, "without the present value of t") {
		t.Errorf("the errors are %s", failures)
	}
}

func TestADeployAsksIfNoHostOfAReaderHasTheKindOfItsPresentValue(t *testing.T) {
	reader := tallied("") + `map "m" {; from = t; to = value;}; output "later" {; from = m; needs = ["screen"];}`
	o := newOwner(t, tallied(""), firstTally)
	o.asks(reader, "", []string{"kind:tally"}, []string{"screen"}) // it has no value yet
	o.tell("in", "0")
	o.asks(reader, "later", []string{"kind:tally"}, []string{"screen"})
	o.asks(reader, "", []string{"kind:tally", "screen"})
}

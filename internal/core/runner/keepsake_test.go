package runner

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/keepsake"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// Each Body stands for another plan's run of the same calls.
func TestALargeCallIsRepeatedOnlyOnTheStateThatItSaw(t *testing.T) {
	type padded struct {
		Sum int64  `json:"sum"`
		Pad string `json:"pad"`
	}
	chance := int64(0)
	adder := component.Kind{Name: "adder", Build: func(b component.Builder) component.Processor {
		b.State(b.From())
		out := component.Emits[padded](b)
		return component.ProcessFunc(func(ctx component.Context, _ int, v component.Value) error {
			sum, pad := v.Int(), ""
			if before, found := ctx.Load("sum"); found {
				sum += before.Int()
			}
			if v.Int() == 0 {
				chance += 100
				sum, pad = sum+chance, strings.Repeat("x", 2<<20)
			}
			ctx.Store("sum", value.Int(sum))
			return out.Emit(ctx, padded{sum, pad})
		})
	}}
	box := keepsake.Box{}
	for _, run := range []struct{ first, want string }{{"1", "1 101 111"}, {"1", "1 101 111"}, {"2", "2 202 212"}} {
		o := newOwner(t, `input "in" { type = int }; adder "it" { from = in }; map "sum" {; from = it; to = value.sum;}; output "out" { from = sum }`, adder)
		o.config.Keepsakes = box
		o.without()
		o.tell("in", run.first, "0", "10")
		o.shows("out", run.want)
	}
}

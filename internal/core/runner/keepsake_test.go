package runner

import (
	"strings"
	"testing"
	"time"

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

// The output says which making of the large value was saved. Value 0 is small, and comes by another connection.
func TestALargeCallThatReadTheTimeIsRepeatedOnlyIfNothingCameBetween(t *testing.T) {
	type padded struct {
		Try int64  `json:"try"`
		Pad string `json:"pad"`
	}
	for name, c := range map[string]struct {
		between func(*owner)
		want    string
	}{
		"nothing":              {func(o *owner) { o.planAfter(time.Minute) }, "1"},
		"too long":             {func(o *owner) { o.planAfter(time.Minute + keepsake.MostAge) }, "2"},
		"an earlier time":      {func(o *owner) { o.planAfter(time.Second) }, "2"},
		"a call of this plan":  {func(o *owner) { o.planAfter(time.Minute); o.tell("other", "0") }, "0 2"},
		"a call that is saved": {func(o *owner) { o.planAfter(time.Minute); o.tell("other", "0"); o.without() }, "0 2"},
	} {
		t.Run(name, func(t *testing.T) {
			tries, box := int64(0), keepsake.Box{}
			dater := component.Kind{Name: "dater", Build: func(b component.Builder) component.Processor {
				b.From()
				out := component.Emits[padded](b)
				return component.ProcessFunc(func(ctx component.Context, _ int, v component.Value) error {
					if ctx.Now(); v.Int() == 0 {
						return out.Emit(ctx, padded{})
					}
					tries++
					return out.Emit(ctx, padded{tries, strings.Repeat("x", 2<<20)})
				})
			}}
			run := func(before func(*owner), want string) {
				const source = `input "in" { type = int }; input "other" { type = int }; dater "it" { from = [in, other] };
					map "try" {; from = it; to = value.try;}; output "out" { from = try }`
				o := newOwner(t, `input "in" { type = int }`, dater)
				o.put(source) // The rig's first deploy has no date.
				o.config.Keepsakes = box
				before(o)
				o.tell("in", "1")
				o.shows("out", want)
			}
			run(func(o *owner) { o.planAfter(30 * time.Second) }, "1")
			run(c.between, c.want)
		})
	}
}

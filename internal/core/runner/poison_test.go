package runner

import (
	"io/fs"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// startWith runs a program on one host. Its kind "custom" stores and emits {n = float}.
func startWith(t *testing.T, source string, process component.ProcessFunc) *world {
	w := newWorld(t, 1, Config{CacheBytes: 1, WindowBytes: 1 << 20, UnsavedBytes: 1 << 20, LargeBytes: 1 << 20})
	registry := kinds.Builtin()
	w.must(registry.Add(component.Kind{Name: "custom", Build: func(b component.Builder) component.Processor {
		record := component.RecordOf(component.Field{Name: "n", Type: component.FloatType})
		b.From()
		b.Port("", record)
		b.State(record)
		return process
	}}))
	compiled, err := program.Compile("test.hcl", []byte(source), registry, nil)
	w.must(err)
	w.deploy(compiled, program.Load(compiled, registry), 1)
	return w
}

func (w *world) sendJSON(text string) {
	value, err := w.config.Instances[0].Inbox.FromJSON(nil, []byte(text))
	w.must(err)
	w.send(value)
	w.settle()
}

const throughCustom = "\ncustom \"middle\" { from = in }\noutput \"out\" { from = middle }\n"

var soundRecord = component.Record(component.Float(1))

// Each of these would otherwise stop the member, or its epoch, on every host that took the value on.
func TestAMisbehavingCallFailsOnlyItsValue(t *testing.T) {
	megabyte := component.Bytes(make([]byte, 1<<20))
	for cause, misbehave := range map[string]func(component.Context) error{
		"record of 2 fields": func(ctx component.Context) error {
			ctx.Emit(0, component.Record(component.Float(1), component.Float(2)))
			return nil
		},
		"not a finite number": func(ctx component.Context) error {
			ctx.Store("key", component.Record(component.Float(math.NaN())))
			return nil
		},
		"over the limit": func(ctx component.Context) error {
			ctx.Emit(0, component.List(slices.Repeat([]component.Value{megabyte}, 1<<16)...))
			return nil
		},
		"<nil>": func(component.Context) error { return (*fs.PathError)(nil) },
	} {
		t.Run(cause, func(t *testing.T) {
			w := startWith(t, `input "in" { type = bool }`+throughCustom, func(ctx component.Context, _ int, v component.Value) error {
				if ctx.Load("key"); v.Bool() {
					return misbehave(ctx)
				}
				ctx.Emit(0, soundRecord)
				return nil
			})
			w.sendJSON("true")
			w.replan(1)
			w.sendJSON("false")
			if failures := w.failures(); len(failures) != 1 || !strings.Contains(failures[0].Cause, cause) || len(w.outbox("out")) != 1 {
				t.Errorf("%d values came out, and the failures are %+v", len(w.outbox("out")), failures)
			}
		})
	}
}

func TestAFailedValueWhoseTextIsHugeIsKeptPacked(t *testing.T) {
	source := `input "in" { type = list({ ` + strings.Repeat("n", 400) + ` = optional(int) }) }
		map "ratio" {
		  from = in
		  to   = div(1, length(value) - 100000)
		}`
	w := startWith(t, source, nil)
	w.sendJSON("[" + strings.Repeat("{},", 100_000-1) + "{}]")
	if failures := w.failures(); len(failures) != 1 || failures[0].Value != nil || failures[0].Packed == nil || len(failures[0].Packed.Data) < 100_000 {
		t.Errorf("there are %d failures, or the one is not as wanted", len(failures))
	}
}

func TestManyReportsFitInOneStep(t *testing.T) {
	const reportedBytes = 1 << 20
	w := startWith(t, `input "in" { type = string }`+throughCustom, func(ctx component.Context, _ int, _ component.Value) error {
		for range 100 {
			ctx.Report("odd")
		}
		return nil
	})
	w.sendJSON(`"` + strings.Repeat("x", reportedBytes-10) + `"`)
	if size := len(w.log[len(w.log)-1].record); size > 2*reportedBytes || len(w.failures()) != 100 {
		t.Errorf("%d reports took %d bytes", len(w.failures()), size)
	}
}

func TestAnUnreadableValueIsReportedAndForgotten(t *testing.T) {
	w := startWith(t, `input "in" { type = bool }`+"\n"+`output "out" { from = in }`, nil)
	w.send([]byte{7}, []byte{1})
	w.settle()
	if kept := w.sites[0].units[0].inlets[0].window.chunks; len(w.failures()) != 1 || len(w.outbox("out")) != 1 || len(kept) > 0 {
		t.Errorf("the failures are %+v, and %d chunks are still kept", w.failures(), len(kept))
	}
}

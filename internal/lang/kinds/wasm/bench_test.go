package wasm_test

import (
	"flag"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

var example = flag.String("example", "../../../../examples/wasm/program.hcl", "the program that BenchmarkCall runs")

// discard is a Context that has no state and keeps nothing.
type discard struct{ component.Context }

func (discard) Now() (never time.Time)                      { return never }
func (discard) Evaluator() *component.Evaluator             { return new(component.Evaluator) }
func (discard) Load(string) (v component.Value, found bool) { return v, false }
func (discard) Store(string, component.Value)               {}
func (discard) Emit(int, component.Value)                   {}

func BenchmarkCall(b *testing.B) {
	began := time.Now()
	p, err := program.CompileFile(*example, kinds.Builtin())
	if err != nil {
		b.Fatal(err)
	}
	compiling, guest := time.Since(began), program.Load(p, kinds.Builtin())[1].Processor
	for b.Loop() {
		if err := guest.Process(discard{}, 0, component.String("rain")); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(compiling.Seconds()*1000, "ms/compile")
}

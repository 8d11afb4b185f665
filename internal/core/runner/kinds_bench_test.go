package runner

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// BenchmarkKind times a value's way from an input, through one kind and a map, to an output. Each wave
// has 200 values, of 500 keys, and comes 10 ms after the last.
func BenchmarkKind(b *testing.B) {
	for _, c := range []struct{ name, kind, block, to string }{
		{"tumbling", "window", `key = value.key; count = 10`, `mean(value[*].x)`},
		{"timed", "window", `key = value.key; for = "200ms"`, `length(value)`},
		{"sliding", "window", `key = value.key; count = 50; sliding = true`, `mean(value[*].x)`},
		{"debounce", "debounce", `key = value.key; for = "20ms"`, `value.x`},
		{"delay", "delay", `for = "50ms"`, `value.x`},
		{"script", "script", `key = value.key; start = 0; next = state + 1; send = [state, value.n]`, `value + 1`},
		{"list", "fold", `key = value.key; start = []; next = slice(append(state, value.x), -20); emit = state`, `max(value)`},
		{"table", "fold", `start = tomap({ a = 0 }); next = put(state, value.key, value.n); emit = state[value.key]`, `value + 1`},
		{"text", "map", `to = "${upper(value.key)}: ${value.n}"`, `matches("7$", value)`},
		{"floats", "map", `to = clamp(sqrt(value.x) * 1.5, 0, 9)`, `round(value) > 3 ? "high" : "low"`},
		{"json", "format", ``, `length(value)`},
		{"custom", "custom", ``, `value.x`},
	} {
		b.Run(c.name, func(b *testing.B) {
			a, waves := oneKind(b, fmt.Sprintf("%s \"it\" {\nfrom = in\n%s\n}\nmap \"then\" {\nfrom = it\nto = %s\n}", c.kind, strings.ReplaceAll(c.block, "; ", "\n"), c.to))
			run := func(i int) {
				a.now += int64(10 * time.Millisecond)
				a.run(b, waves[i%len(waves)])
			}
			for i := range 200 {
				run(i)
			}
			b.ReportAllocs()
			b.ResetTimer()
			defer countCPU(b)()
			for i := 0; i*200 < b.N; i++ {
				run(i)
			}
		})
	}
}

func oneKind(b *testing.B, blocks string) (a *alone, waves [][]streamChunk) {
	w, registry := newWorld(b, 1, Config{CacheBytes: 16 << 20, WindowBytes: 1 << 20, UnsavedBytes: 8 << 20, LargeBytes: 1 << 20}), kinds.Builtin()
	w.must(registry.Add(component.Kind{Name: "custom", Build: func(b component.Builder) component.Processor {
		b.Port("", b.From())
		b.State(component.IntType)
		return component.ProcessFunc(func(ctx component.Context, _ int, v component.Value) error {
			count, _ := ctx.Load(v.Index(0).Text())
			ctx.Store(v.Index(0).Text(), component.Int(count.Int()+1))
			ctx.Emit(0, v)
			return nil
		})
	}}))
	source := "input \"in\" { type = { key = string, n = int, x = float } }\n" + blocks + "\noutput \"out\" { from = then }"
	compiled, err := program.Compile("bench.hcl", []byte(source), registry, nil)
	w.must(err)
	w.command(record.Command{Deploy: &record.Deploy{Program: compiled}})
	w.config.Instances = program.Load(compiled, registry)
	w.replan(1)
	random := rand.New(rand.NewPCG(1, 1))
	for range 101 {
		chunk := record.Chunk{Count: 200}
		for range chunk.Count {
			v := component.Record(component.String(fmt.Sprint("room", random.IntN(500))), component.Int(random.Int64N(1e6)), component.Float(40*random.Float64()))
			chunk.Values = wire.AppendBytes(chunk.Values, w.config.Instances[0].Inbox.Append(nil, v))
		}
		waves = append(waves, []streamChunk{{w.saved.Graph.Nodes[0].Inbox, chunk}})
	}
	return startAlone(w, w.config.Instances), waves
}

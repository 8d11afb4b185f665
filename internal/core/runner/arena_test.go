package runner

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

const keepers = `
input "in" { type = { n = int, text = string } }
map "wrapped" {
  from = in
  to   = { inner = { n = value.n }, text = value.text }
}
hoard "hoard" { from = wrapped }
fold "large" {
  from  = hoard
  state = list({ n = int })
  start = []
  next  = append(state, value.inner)
  emit  = { text = value.text, sum = sum(state[*].n) }
}
fold "small" {
  from  = large
  start = { text = "" }
  next  = { text = value.text }
  emit  = { sum = value.sum, before = previous.text }
}
output "out" { from = small }
`

// Records that wait in a window, are stored, or are kept by a custom kind must outlast their round.
func TestNothingThatIsKeptChanges(t *testing.T) {
	const count = 300
	for seed := range uint64(8) {
		var hoard []component.Value
		w := newWorld(t, seed, Config{CacheBytes: 1 << 20, WindowBytes: 1 << 20, UnsavedBytes: 1 << 20, LargeBytes: 1 << 20})
		instances := w.deploySource(keepers, 1+int(seed%2), component.Kind{Name: "hoard", Build: func(b component.Builder) component.Processor {
			b.Port("", b.From())
			return component.ProcessFunc(func(ctx component.Context, _ int, v component.Value) error {
				hoard = append(hoard, v)
				ctx.Emit(0, v)
				return nil
			})
		}})
		text := func(n int) string { return strings.Repeat(fmt.Sprint(n%10), min(n, 3)) }
		for n := 1; n <= count; n++ {
			if w.send(instances[0].Inbox.Append(nil, component.Record(component.Int(int64(n)), component.String(text(n))))); n%100 == 0 {
				w.settle()
			}
		}
		out := w.outbox("out")
		for n := 1; n <= count; n++ {
			got, err := instances[len(instances)-1].Outbox.ToJSON(nil, out[n-1])
			if want := fmt.Sprintf(`{"before":%q,"sum":%d}`, text(n-1), n*(n+1)/2); err != nil || string(got) != want {
				t.Fatalf("seed %d: got %s, want %s: %v", seed, got, want, err)
			}
			if !hoard[n-1].Equal(component.Record(component.Record(component.Int(int64(n))), component.String(text(n)))) {
				t.Fatalf("seed %d: the custom kind's value %d has changed", seed, n)
			}
		}
	}
}

func (w *world) deploySource(source string, hosts int, custom component.Kind) []component.Instance {
	registry := kinds.Builtin()
	w.must(registry.Add(custom))
	compiled, err := program.Compile("test.hcl", []byte(source), registry, nil)
	w.must(err)
	instances := program.Load(compiled, registry)
	w.deploy(compiled, instances, hosts)
	return instances
}

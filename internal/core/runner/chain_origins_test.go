package runner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// witness notes each value that is written with its origin, and each component's last turn.
type witness struct {
	*alone
	seen map[string][]string
}

func (w witness) Step(step *record.Step) int {
	for _, e := range step.Emissions {
		name, values := fmt.Sprint("stream ", e.Stream), wire.NewReader(e.Values)
		for count, origin := range (record.Chunk{First: 1, Count: e.Written, Origins: e.Origins}).Runs() {
			for n := 0; n < count && len(e.Origins) > 0; n++ {
				w.seen[name] = append(w.seen[name], fmt.Sprintf("%x %#v", values.Bytes(), origin.After(uint64(n))))
			}
		}
	}
	for _, part := range step.Parts {
		if part.Last != (record.Turn{}) {
			w.seen[fmt.Sprint("component ", part.Component)] = []string{fmt.Sprint(part.Last)}
		}
	}
	return 1
}

func TestChainsGiveTheOriginsThatOrdinaryCallsDo(t *testing.T) {
	testkit.Long(t)
	blocks := append(slices.Clone(untimedBlocks),
		`route "NAME_" {; from = ONE; all = true; ports = { even = value % 2 == 0, low = value < 200 }; }; merge "NAME" { from = [NAME_.low, NAME_.even] }`)
	for seed := range 2 * *modelSeeds {
		random := rand.New(rand.NewPCG(seed, 0))
		source := strings.Replace(randomOrderedProgram(random, blocks), "from = in\n", "from = [in, other]\n", 1) + `input "other" { type = int }`
		w := newWorld(t, seed, Config{CacheBytes: 1 << 20, WindowBytes: 1 << 20, UnsavedBytes: 1 << 20, LargeBytes: 1 << 20, SpreadValues: random.IntN(2)})
		compiled, err := compileLettingPass(source, kinds.Builtin())
		w.must(err)
		plain, chained := program.Load(compiled, kinds.Builtin()), program.Load(compiled, kinds.Builtin())
		for c := range plain {
			plain[c].Unchecked = true
		}
		w.deploy(compiled, chained, 1)
		observe := func(instances []component.Instance) map[string][]string {
			a, random, graph := startAlone(w, instances), rand.New(rand.NewPCG(seed, 1)), w.saved.Graph
			link := witness{a, map[string][]string{}}
			a.runner.Link, a.now = link, w.now+1000
			for stream := range graph.Streams {
				a.runner.Watch(stream, random.IntN(2) == 0)
			}
			for at := range int64(8) {
				var wave []streamChunk
				for i, input := range []string{"in", "other"} { // whose origins are level, or so far apart that older ones come later
					chunk := record.Chunk{Count: 6, Time: w.now + at + int64(i)*int64(seed%3)}
					for range chunk.Count {
						chunk.Values = component.IntType.AppendRow(chunk.Values, component.Int(random.Int64N(1000)))
					}
					c, _ := graph.Index(input)
					wave = append(wave, streamChunk{graph.Nodes[c].Inbox, chunk})
				}
				a.run(t, wave)
			}
			return link.seen
		}
		if compare(t, observe(chained), observe(plain)); t.Failed() {
			t.Fatalf("seed %d:\n%s", seed, source)
		}
	}
}

package runner

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/briefing"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/workload"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// alone is a Runner that has all of a program, and a Link that saves each step at once.
type alone struct {
	Link
	runner  *Runner
	feeds   map[int]uint64 // by stream
	record  []byte
	now     int64
	errands []func()
	// hands is the most that a round of the last run had, and asked is set if it put a question.
	hands int
	asked bool
}

func (a *alone) Open(feed uint64, stream int, _ uint64, _ int) { a.feeds[stream] = feed }
func (a *alone) Credit(uint64, int)                            {}
func (a *alone) Now() time.Duration                            { return 0 }

func (a *alone) Apart(work, then func()) { a.errands = append(a.errands, work, then) }

func (a *alone) Read(int, string, uint64) ([]byte, bool) { return nil, true }

// Ask is answered as if nothing else were on its way.
func (a *alone) Ask(question []byte) {
	a.asked = true
	a.errands = append(a.errands, func() { nothingElse(a.runner, question) })
}

func (a *alone) Step(step *record.Step) int {
	if step.Failed > 0 {
		panic(string(step.Failures))
	}
	a.record = step.Append(a.record[:0])
	return len(a.record)
}

// run gives the Runner a chunk for each of some streams, and runs it until they are through.
func (a *alone) run(b testing.TB, wave []streamChunk) {
	r := a.runner
	for _, c := range wave {
		feed := a.feeds[c.stream]
		if c.First = r.feedOf(feed).window.last() + 1; r.Feed(feed, c.Chunk) != nil {
			b.Fatal("the feed broke")
		}
	}
	for a.hands, a.asked = 0, false; r.Ready(a.now); {
		r.Round(a.now)
		a.hands = max(a.hands, len(r.hands))
		pass(&a.errands, len(a.errands))
		r.Saved(r.steps, 0)
	}
}

type streamChunk struct {
	stream int
	record.Chunk
}

// BenchmarkInput times an input's way through a whole program. With many Bodies, each wave finds
// its components and state out of the cache.
func BenchmarkInput(b *testing.B) {
	for _, shape := range []workload.Shape{workload.Reference, workload.Mixed, workload.Deep, workload.Wide, workload.FanOut, workload.FanIn, workload.LargeState} {
		for _, load := range []struct{ bodies, wave int }{{1, 1000}, {60, 100}, {100, 1000}} {
			b.Run(fmt.Sprintf("%s/bodies=%d", shape, load.bodies), func(b *testing.B) {
				bodies, waves := manyAlone(b, shape, load.bodies, load.wave)
				for _, a := range bodies {
					for _, wave := range waves {
						a.run(b, wave)
					}
				}
				runtime.GC()
				b.ReportAllocs()
				b.ResetTimer()
				defer countCPU(b)()
				for i := 0; i*load.wave < b.N; i++ {
					bodies[i%len(bodies)].run(b, waves[i%len(waves)])
				}
			})
		}
	}
}

func manyAlone(b testing.TB, shape workload.Shape, count, size int) (bodies []*alone, waves [][]streamChunk) {
	w := newWorld(b, 1, Config{CacheBytes: 8 << 20, WindowBytes: 1 << 20, UnsavedBytes: 1 << 20, LargeBytes: 1 << 20})
	generated, err := workload.Generate(shape, 1, 0)
	w.must(err)
	compiled, err := program.Compile("bench.hcl", []byte(generated.Source()), kinds.Builtin(), nil)
	w.must(err)
	w.command(record.Command{Deploy: &record.Deploy{Program: compiled}})
	w.config.Instances = program.Load(compiled, kinds.Builtin())
	w.replan(1)
	for seed := range 101 {
		waves = append(waves, drawWave(w, generated, seed, size))
	}
	for range count {
		bodies = append(bodies, startAlone(w, program.Load(compiled, kinds.Builtin())))
	}
	return bodies, waves
}

func startAlone(w *world, instances []component.Instance) *alone {
	a, config := &alone{feeds: map[int]uint64{}}, w.sites[0].Config
	config.Link, config.Instances = a, instances
	var err error
	a.runner, err = New(config, briefing.AppendStart(nil, w.saved, &w.saved.View.Plan, config.Host, false, 0, briefing.Span{}))
	w.must(err)
	return a
}

func drawWave(w *world, generated *workload.Program, seed, size int) (wave []streamChunk) {
	random, values := rand.NewPCG(uint64(seed), 1), map[int][]byte{}
	counts := map[int]int{}
	position := func(input int) int { c, _ := w.saved.Graph.Index(generated.Components[input].Name); return c }
	for n := range size {
		input := generated.Pick(random.Uint64())
		v := generated.Value(input, 0, int64(seed*size+n))
		data, err := w.config.Instances[position(input)].Inbox.FromJSON(nil, v.AppendJSON(nil))
		w.must(err)
		counts[input]++
		values[input] = wire.AppendBytes(values[input], data)
	}
	for _, input := range generated.Inputs {
		if graph := w.saved.Graph; values[input] != nil {
			wave = append(wave, streamChunk{graph.Edges[graph.Nodes[position(input)].In].Stream, record.Chunk{Count: counts[input], Values: values[input]}})
		}
	}
	return wave
}

func TestAnUnevenWaveWithinTheIntakeIsOneStep(t *testing.T) {
	bodies, waves := manyAlone(t, workload.Reference, 1, 1500)
	a := bodies[0]
	a.run(t, waves[0])
	before := a.runner.steps
	if a.run(t, waves[1]); a.runner.steps != before+1 {
		t.Errorf("it took %d steps", a.runner.steps-before)
	}
}

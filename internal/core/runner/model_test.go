package runner

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

var modelSeeds = flag.Uint64("model.seeds", 100, "how many random graphs to run")

// However a graph is placed, ordered, cached, delayed and interrupted, it must leave behind just
// what evaluating it one call at a time does.
func TestAnyRunMatchesSequentialEvaluation(t *testing.T) {
	testkit.Long(t)
	for seed := range *modelSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			pick := func(choices ...int) int { return choices[random.IntN(len(choices))] }
			m := &model{nodes: randomGraph(random), world: newWorld(t, seed, Config{
				CacheBytes: pick(1, 2<<10, 1<<20), WindowBytes: pick(64, 1<<10, 1<<20), UnsavedBytes: pick(1, 2<<10, 1<<20),
				LargeBytes: pick(1, 12, 1<<20),
			})}
			m.of, m.reorder = component.StringType, m.shuffle
			for i := range pick(10, 40, 100) {
				m.inputs = append(m.inputs, valueOn("in", i))
			}
			m.run(pick(50, 400))
			got, want := m.outcome(), evaluate(m.nodes, m.inputs)
			compare(t, got.delivered, want.delivered)
			compare(t, got.state, want.state)
			compare(t, got.failures, want.failures)
		})
	}
}

type model struct {
	*world
	nodes  []node
	inputs []component.Value
	of     *component.Type
	// reorder deploys the same program again.
	reorder func()
}

// run acts at random until all inputs are in and for a while longer, with an upset now and then.
func (m *model) run(upsetEvery int) {
	m.reorder()
	for turn := 0; turn < 20*len(m.inputs) || int(m.sent()) < len(m.inputs); turn++ {
		if m.random.IntN(upsetEvery) == 0 {
			m.upset()
		}
		m.act(m.sites[m.random.IntN(len(m.sites))])
	}
	m.settle()
}

func (m *model) act(s *site) {
	random := m.random
	switch random.IntN(12) {
	case 0:
		var values [][]byte
		for _, v := range m.inputs[m.sent():min(int(m.sent())+random.IntN(8), len(m.inputs))] {
			values = append(values, m.of.Append(nil, v))
		}
		if len(values) > 0 {
			m.send(values...)
		}
	case 1, 2, 3:
		m.now += random.Int64N(3)
		s.hurry()
		s.Round(m.now)
	case 4, 5:
		pass(&s.up, random.IntN(12))
	case 6, 7:
		pass(&s.down, random.IntN(12))
	case 8:
		s.pump()
	case 9:
		m.save(min(m.saved.Index+random.Uint64N(8), m.last()))
	case 10:
		m.apply(m.replica, min(m.replica.Index+random.Uint64N(8), m.saved.Index))
	case 11:
		m.advanceCheckpoint()
	}
}

func (m *model) upset() {
	switch m.random.IntN(4) {
	case 0:
		m.reorder()
	case 1:
		m.restart()
		fallthrough
	case 2:
		m.replan(1 + m.random.IntN(3))
	case 3:
		m.sites[0].Watch(m.random.IntN(len(m.speculative.Flows)), m.random.IntN(2) == 0)
	}
}

// shuffle deploys the same graph, with its components as written or shuffled.
func (m *model) shuffle() {
	order := m.random.Perm(len(m.nodes))
	if m.random.IntN(2) == 0 {
		slices.Sort(order)
	}
	program, instances := build(m.nodes, order)
	for c := range instances {
		instances[c].Apart = m.random.IntN(3) == 0
	}
	m.deploy(program, instances, 1+m.random.IntN(3))
}

func (m *model) outcome() outcome {
	o := newOutcome()
	text := func(data []byte) string {
		v, err := component.StringType.Decode(data)
		m.must(err)
		return v.Text()
	}
	for c, declared := range m.saved.Graph.Components {
		var bytes int64
		for _, pair := range m.saved.AllState(c) {
			o.state[declared.Name+":"+string(pair.Key)] = text(pair.Value[1:])
			bytes += int64(len(pair.Key) + len(pair.Value))
		}
		if account := m.saved.Accounts[c]; account.Bytes != bytes || account.Timers != 0 {
			m.Errorf("%s has %d bytes and no timers, but its account is %+v", declared.Name, bytes, account)
		}
		if declared.Edge == shape.Output {
			for _, value := range m.outbox(declared.Name) {
				o.deliver(declared.Name, text(value))
			}
		}
	}
	for _, failure := range m.failures() {
		var about string
		if failure.Value != nil {
			m.must(json.Unmarshal(failure.Value, &about))
		}
		o.failures[fmt.Sprint(failure.Component, ":", failure.Cause, ":", about)]++
	}
	return o
}

func (w *world) failures() (failures []record.Failure) {
	for _, value := range w.outbox(shape.Errors) {
		var failure record.Failure
		w.must(json.Unmarshal(value, &failure))
		failures = append(failures, failure)
	}
	return failures
}

func compare[T any](t *testing.T, got, want map[string]T) {
	t.Helper()
	for _, key := range slices.Concat(slices.Sorted(maps.Keys(got)), slices.Sorted(maps.Keys(want))) {
		if !reflect.DeepEqual(got[key], want[key]) {
			t.Fatalf("%s: got %v, want %v", key, got[key], want[key])
		}
	}
}

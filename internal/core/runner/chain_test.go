package runner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lab/workload"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

const chainType = `{ n = int, x = float, s = string, o = optional(int), l = list(int), r = { on = bool, w = enum("a", "b") } }`

// Each of these reads and emits chainType, and most fail now and then.
var chainBlocks = []string{
	`merge "NAME" { from = [FROM] }`,
	`filter "NAME" { from = FROM; when = div(60, value.n % 7) != 20 && value.r.w != "b" || value.o == null }`,
	`map "NAME" { from = FROM; to = merge(value, { n = (value.n * 31 + SALT) % 1009, x = value.x / (value.n % 11) }) }`,
	`map "NAME" { from = FROM; to = merge(value, { s = "${value.n}${substr(value.s, 0, 30)}", l = [for i in range(value.n % 9) : i + SALT] }) }`,
	`map "NAME" { from = FROM; to = merge(value, { n = sum(range(value.n % 40 == 0 ? 90000 : 3)) % 997 + value.n }) }`,
	`map "NAME" { from = FROM; type = T; to = value.r.on ? value : { n = SALT, x = 1, s = "", l = [], r = { on = true, w = "a" } } }`,
	`fold "NAME" { from = FROM; key = value.n % 5; start = { c = 0, s = "" }; next = { c = state.c + div(7, value.n % 13), s = value.s }
	   when = state.c % 4 != 0; emit = merge(value, { n = div(state.c, value.n % 17), s = previous.s }) }`,
	`fold "NAME" { from = FROM; key = "a key that is too long for its cell ${value.r.w}"; state = list(int); start = []
	   next = slice(append(state, value.n), -12); emit = merge(value, { l = state }) }`,
	`fold "NAME" { from = FROM; key = value.s; state = T; start = value; next = value; emit = previous }`,
	`changed "NAME" { from = FROM; key = value.r; by = value.n % 3; first = false }`,
	`threshold "NAME" { from = FROM; on = value.n % 10 > 5; off = value.n % 10 < 7; emit = merge(value, { r = { on = state, w = value.r.w } }) }`,
	`route "NAME_" { from = FROM; ports = { even = value.n % 2 == 0, odd = div(9, value.n % 5) > 2 } }
	 merge "NAME" { from = [NAME_.odd] }`,
	`route "NAME_" { from = FROM; all = true; ports = { low = value.n < 700, odd = div(9, value.n % 5) > 2 } }
	 merge "NAME" { from = [NAME_.low] }`,
	`window "NAME_" { from = FROM; count = 2 }
	 map "NAME" { from = NAME_; to = value[value[0].n % 2] }`,
}

func randomTree(random *rand.Rand) string {
	source, names := "type \"T\" "+strings.NewReplacer(", x", "\nx", ", s", "\ns", ", o", "\no", ", l", "\nl", ", r", "\nr").Replace(
		"{\n"+chainType[1:len(chainType)-1]+"\n}")+"\ninput \"in\" { type = T }\n", []string{"in"}
	for i := range 2 + random.IntN(10) {
		name, from := fmt.Sprint("c", i), names[len(names)-1-random.IntN(min(len(names), 3))]
		block := chainBlocks[random.IntN(len(chainBlocks))]
		block = strings.NewReplacer(`" { `, "\" {\n", "; ", "\n", "NAME", name, "FROM", from, "SALT", fmt.Sprint(random.IntN(99))).Replace(block)
		source += strings.Replace(strings.TrimSuffix(block, "}"), "}\n\t m", "\n}\nm", 1) + "\n}\n"
		if names = append(names, name); random.IntN(2) == 0 {
			source += fmt.Sprintf("output \"out%d\" { from = %s }\n", i, name)
		}
	}
	return source
}

// results gives all that a run has left in outputs, state and errors, by component.
func (w *world) results() map[string][]string {
	results := map[string][]string{}
	for c, declared := range w.saved.Graph.Components {
		for _, pair := range w.saved.AllState(c) {
			if declared.Kind != "window" { // whose state has the time
				results[declared.Name] = append(results[declared.Name], fmt.Sprintf("%s=%x", pair.Key, pair.Value))
			}
		}
		if declared.Edge == shape.Output {
			results[declared.Name] = []string{w.printed(declared.Name)}
		}
	}
	for _, failure := range w.failures() {
		results[failure.Component] = append(results[failure.Component], failure.Cause+string(failure.Value))
	}
	return results
}

// However its chains are cut, held up and interrupted, a program must do just what ordinary calls do in calm.
func TestChainsMatchOrdinaryCalls(t *testing.T) {
	testkit.Long(t)
	matchOrdinaryCalls(t, *modelSeeds, randomTree, func(random *rand.Rand, pick func(...int) int) []byte {
		return fmt.Appendf(nil, `{"n": %d, "x": %d.5, "s": %q, "o": %s, "l": [], "r": {"on": %v, "w": %q}}`, random.IntN(1000),
			random.IntN(9)-4, strings.Repeat("é", pick(0, 1, 2, 3, 30)), []string{"null", "3"}[pick(0, 1)], pick(0, 1) == 0, "ab"[pick(0, 1):][:1])
	})
}

func TestChainsThatOnlyRelayMatchOrdinaryCalls(t *testing.T) {
	testkit.Long(t)
	const source = `input "in" { type = { n = int, s = string } }
output "first" { from = in }
merge "again" { from = [in] }
merge "both" { from = [in, again] }
output "second" { from = both }
output "third" { from = both }
`
	matchOrdinaryCalls(t, min(*modelSeeds, 40), func(*rand.Rand) string { return source }, func(random *rand.Rand, pick func(...int) int) []byte {
		return fmt.Appendf(nil, `{"n": %d, "s": %q}`, random.IntN(1000), strings.Repeat("é", pick(0, 1, 2, 3, 3, 3, 30, 70)))
	})
}

func matchOrdinaryCalls(t *testing.T, seeds uint64, write func(*rand.Rand) string, draw func(*rand.Rand, func(...int) int) []byte) {
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			pick := func(choices ...int) int { return choices[random.IntN(len(choices))] }
			source := write(random)
			compiled, err := program.Compile("test.hcl", []byte(source), kinds.Builtin(), nil)
			if err != nil {
				t.Fatal(err, source)
			}
			plain, chained := program.Load(compiled, kinds.Builtin()), program.Load(compiled, kinds.Builtin())
			for c := range plain {
				plain[c].Unchecked = true
			}
			calm := newWorld(t, seed, Config{CacheBytes: 1 << 20, WindowBytes: 1 << 20, UnsavedBytes: 1 << 20, LargeBytes: 1 << 20})
			calm.deploy(compiled, plain, 1)
			m := &model{world: newWorld(t, seed, Config{
				CacheBytes: pick(1, 2<<10, 1<<20), WindowBytes: pick(256, 1<<20), UnsavedBytes: pick(1, 2<<10, 1<<20), LargeBytes: pick(40, 70, 1<<20),
				SpreadValues: pick(0, 1),
			})}
			m.of, m.reorder = plain[0].Inbox, func() { m.deploy(compiled, chained, pick(1, 1, 2, 3)) }
			for range 150 {
				v, err := m.of.ParseJSON(draw(random, pick))
				m.must(err)
				m.inputs = append(m.inputs, v)
				calm.send(m.of.Append(nil, v))
			}
			calm.settle()
			m.run(pick(100, 1000))
			compare(t, m.results(), calm.results())
		})
	}
}

func TestAChainAllocatesNothingForAValue(t *testing.T) {
	testkit.Long(t)
	for _, shape := range []workload.Shape{workload.Merges, workload.Reference, workload.Mixed} {
		requireChains(t, shape)
	}
}

func requireChains(t *testing.T, shape workload.Shape) {
	bodies, waves := manyAlone(t, shape, 1, 1000)
	for _, wave := range waves {
		bodies[0].run(t, wave)
	}
	each := testing.AllocsPerRun(10, func() { bodies[0].run(t, waves[0]) })
	if bodies[0].asked { // A question and the round that waits for it cost as much for a small wave.
		_, small := manyAlone(t, shape, 0, 100)
		const mostForAQuestion = 60
		each -= min(testing.AllocsPerRun(10, func() { bodies[0].run(t, small[0]) }), mostForAQuestion)
	}
	if each > 20 && !testkit.Raced {
		t.Errorf("%s: a wave of 1,000 values took %v allocations", shape, each)
	}
	if slices.ContainsFunc(bodies[0].runner.units, func(u *unit) bool { return u.chain == nil || u.chain.code == nil }) {
		t.Errorf("%s: some components are in no chain that has run", shape)
	}
}

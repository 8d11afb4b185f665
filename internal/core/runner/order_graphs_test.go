package runner

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
)

// Programs of any shape, with several sources. See journal/bugs/join-and-bypass-swap.md.

// A tracked value has the number of the value that was sent in its last two digits, and before those one hexadecimal digit for each block that it has passed.
type tracked int

const trackedStamp = `value % 100 + 100 * (div(value, 100) * 16 + DIGIT)`

func (v tracked) sent() int   { return int(v) % 100 }
func (v tracked) way() string { return strconv.FormatInt(int64(v)/100, 16) }

func (v tracked) String() string { return fmt.Sprintf("%d by %s", v.sent(), v.way()) }

var trackingBlocks = []string{
	`map "NAME" {; from = [SOME]; to = STAMP;}`,
	`map "NAME" {; from = [SOME]; to = STAMP;}`,
	`map "NAME" {; from = ONE; to = STAMP;}`,
	`fold "NAME" {; from = [SOME]; start = 0; next = STAMP;}`,
	`filter "NAME_" {; from = [SOME]; when = (value % 100 + DIGIT) % 3 > 0;}; map "NAME" {; from = NAME_; to = STAMP;}`,
	`route "NAME_" {; from = [SOME]; ports = { even = value % 2 == 0 };}; map "NAME" {; from = [NAME_.other, NAME_.even]; to = STAMP;}`,
	`gate "NAME" {; from = [SOME]; by = ONE; when = latest % 100 % 4 > 0; emit = STAMP;}`,
}

// anyGraph is a random program whose blocks each read any of those before.
type anyGraph struct {
	source          string
	inputs, outputs []string
}

func drawGraph(random *rand.Rand) (p anyGraph) {
	var names []string
	for _, name := range gatesInputs[:2+random.IntN(3)] {
		p.source += fmt.Sprintf(`input %q { type = int }; map "far_%[1]s" {; from = %[1]s; to = value;};`, name)
		p.inputs, names = append(p.inputs, name), append(names, "far_"+name)
	}
	draw := func() (some, one string) {
		drawn := slices.Clone(names)
		random.Shuffle(len(drawn), func(i, j int) { drawn[i], drawn[j] = drawn[j], drawn[i] })
		return strings.Join(drawn[:min(len(drawn), 1+random.IntN(2)+random.IntN(2))], ", "), drawn[len(drawn)-1]
	}
	blocks := trackingBlocks[:len(trackingBlocks)-random.IntN(2)] // a gate puts all before it in order, and so hides much
	for i := range 1 + random.IntN(6) {
		name := fmt.Sprint("m", i+1)
		some, one := draw()
		block := strings.ReplaceAll(blocks[random.IntN(len(blocks))], "STAMP", trackedStamp)
		p.source += strings.NewReplacer("NAME", name, "SOME", some, "ONE", one, "DIGIT", fmt.Sprint(i+1)).Replace(block) + ";"
		names = append(names, name)
	}
	for i := range 1 + random.IntN(4) {
		some, _ := draw()
		p.outputs = append(p.outputs, fmt.Sprint("out", i))
		p.source += fmt.Sprintf(`output %q { from = [%s] };`, p.outputs[i], some)
	}
	return p
}

// play sends value n to senders[n], with something to do after each, and returns what the outputs have got in the end.
func (p anyGraph) play(o *owner, senders []string, between func()) (results [][]tracked) {
	for n, input := range senders {
		sites := o.sites
		o.sites = nil // so that the value is only saved
		o.tellLater(input, fmt.Sprint(n))
		o.sites = sites
		between()
	}
	o.away = 0
	o.replan(len(o.sites))
	o.rest()
	for _, name := range p.outputs {
		var got []tracked
		for text := range strings.FieldsSeq(o.printed(name)) {
			v, err := strconv.Atoi(text)
			o.must(err)
			got = append(got, tracked(v))
		}
		results = append(results, got)
	}
	return results
}

// mayFollowAJoin reports whether two results of one value both passed a block of several sources, first before second, and parted only after it.
// Paths that meet behind such a block keep the order that it chose.
func mayFollowAJoin(first, second tracked, joins func(digit rune) bool) bool {
	for at, digit := range first.way() {
		a, b := first.way(), second.way()
		if other := strings.IndexRune(b, digit); first.sent() == second.sent() && other >= at && a[:at] != b[:other] && a[at:] != b[other:] && joins(digit) {
			return true
		}
	}
	return false
}

// mishaps has, for each sort, one in how many chances it happens, or 0.
type mishaps struct{ away, paused, replans int }

// Every join that needs a choice is told to wait, and nothing is excused. Then all, and then some, are told to pass, and judged by that.
func TestEachSourceKeepsItsOrderInAProgramOfAnyShape(t *testing.T) {
	testkit.Long(t)
	for name, way := range map[string]mishaps{
		"under load": {}, "through plans": {replans: 5}, "while hosts are away": {away: 5, replans: 5},
		"while components are paused": {paused: 5}, "through all of those": {away: 8, paused: 8, replans: 6},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			seeds := *modelSeeds
			if testkit.Short() {
				seeds /= 10
			}
			for seed := range seeds {
				coin := rand.New(rand.NewPCG(seed, 3))
				either := func() shape.IfStuck { return []shape.IfStuck{shape.Wait, shape.Pass, shape.Pass}[coin.IntN(3)] }
				for _, choose := range []func() shape.IfStuck{alwaysWait, alwaysPass, either} {
					random := rand.New(rand.NewPCG(seed, 2))
					p := drawGraph(random)
					p.source = decide(p.source, kinds.Builtin(), choose)
					if err := p.keepsOrder(t, random, way); err != nil {
						t.Errorf("seed %d: %v, in %s", seed, err, strings.ReplaceAll(p.source, "\n", ";"))
					}
					if !strings.Contains(p.source, "if_stuck") {
						break
					}
				}
			}
		})
	}
}

func (p anyGraph) keepsOrder(t *testing.T, random *rand.Rand, way mishaps) error {
	oneIn := func(n int) bool { return n > 0 && random.IntN(n) == 0 }
	senders, steps := make([]string, 40), ""
	for n := range senders {
		senders[n] = p.inputs[random.IntN(len(p.inputs))]
		steps += fmt.Sprintf("send %q { value = %d }\n", senders[n], n)
	}
	calm := newOwner(t, p.source)
	want := p.play(calm, senders, calm.rest)
	calm.agreeWithTrial(calm.running, steps)

	o := newOwner(t, p.source)
	for c := range o.config.Instances {
		o.config.Instances[c].Apart = oneIn(6)
	}
	o.random, o.away, o.config.WindowBytes = random, way.away, []int{32, 1 << 20}[random.IntN(2)]
	o.replan(1 + random.IntN(3))
	got := p.play(o, senders, func() {
		for range random.IntN(12) {
			o.advance(o.sites[random.IntN(len(o.sites))])
		}
		if oneIn(10) {
			o.now += int64(2 * time.Second)
		}
		if oneIn(way.replans) {
			o.replan(len(o.sites))
		}
		if way.paused > 0 && oneIn(5) {
			o.pause(slices.DeleteFunc(upTo(len(o.config.Instances)), func(int) bool { return !oneIn(way.paused) })...)
		}
	})
	for i, output := range p.outputs {
		if err := o.sameForEachSource(got[i], want[i], senders, o.maySwap(output, way.away+way.paused > 0)); err != nil {
			return fmt.Errorf("at %s, %w", output, err)
		}
	}
	return nil
}

// inputsOf names those that lead to a component.
func (o *owner) inputsOf(c int) map[string]bool {
	g, inputs := o.saved.Graph, map[string]bool{}
	g.Upstream(c, func(c int) bool {
		if len(g.Components[c].From) == 0 {
			inputs[g.Components[c].Name] = true
		}
		return true
	})
	return inputs
}

// maySwap names the inputs whose order at an output the program has given up if components stop: those of a join that
// is told to let others pass, if a meeting lies between it and the output.
func (o *owner) maySwap(output string, stops bool) map[string]bool {
	g, inputs := o.saved.Graph, map[string]bool{}
	meets, judged := g.Meetings(), shape.Judged(g.Components)
	c, _ := g.Index(output)
	g.Upstream(c, func(meeting int) bool {
		g.Upstream(meeting, func(join int) bool {
			passes := g.Components[join].IfStuck == shape.Pass && g.Bypass(join).Strict
			if stops && meets[meeting] && join != meeting && passes && !judged[join] {
				maps.Copy(inputs, o.inputsOf(join))
			}
			return true
		})
		return true
	})
	return inputs
}

func (o *owner) sameForEachSource(got, want []tracked, senders []string, maySwap map[string]bool) error {
	if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		return fmt.Errorf("the values are %v, not %v", got, want)
	}
	g, place := o.saved.Graph, map[tracked]int{}
	for at, v := range want {
		place[v] = at
	}
	joins := func(digit rune) bool {
		c, _ := g.Index("m" + string(digit))
		return len(o.inputsOf(c)) > 1
	}
	for at, first := range got {
		for _, second := range got[at+1:] {
			source := senders[first.sent()]
			if maySwap[source] && first.way() != second.way() {
				continue
			}
			if source == senders[second.sent()] && place[second] < place[first] && !mayFollowAJoin(first, second, joins) {
				return fmt.Errorf("%v came before %v", first, second)
			}
		}
	}
	return nil
}

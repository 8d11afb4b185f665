package runner

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/stuck-value-overtaken-before-a-gate.md.

var gatesInputs = []string{"a", "b", "c", "d", "e"}

// gateOfManySources is a random program that joins gatesInputs, until two connections are left for a gate.
type gateOfManySources struct {
	source string
	blocks []string
	// shown lists the outputs beside the gate's that have no wait before them.
	shown []string
	// stretches is set if an output shows when a wait ended that another follows. The second then runs its full length from that moment.
	stretches bool
}

func drawGate(random *rand.Rand, mostWaits int, readers bool) (p gateOfManySources) {
	ends, waits, seen := slices.Clone(gatesInputs), map[string]int{}, map[string]bool{}
	for _, name := range gatesInputs {
		p.source += fmt.Sprintf(`input %q { type = int };`, name)
	}
	for len(ends) > 2 {
		random.Shuffle(len(ends), reflect.Swapper(ends))
		name, joined, block := fmt.Sprint("m", len(p.blocks)), 1+random.IntN(2), `map %q {; to = value`
		waits[name], seen[name] = max(waits[ends[0]], waits[ends[joined-1]]), seen[ends[0]] || seen[ends[joined-1]]
		if waits[name] < mostWaits && random.IntN(2) == 0 {
			block, p.stretches = []string{`delay %q {; for = "3001ms"`, `debounce %q {; for = "3310ms"`}[random.IntN(2)], p.stretches || seen[name]
			waits[name]++
		}
		p.source += fmt.Sprintf(block+`; from = [%s];};`, name, strings.Join(ends[:joined], ", "))
		if readers && random.IntN(2) == 0 {
			p.source += fmt.Sprintf(`output "also_%s" { from = %[1]s };`, name)
			if seen[name] = waits[name] > 0; !seen[name] {
				p.shown = append(p.shown, "also_"+name)
			}
		}
		ends, p.blocks = append(ends[joined:], name), append(p.blocks, name)
	}
	p.source += fmt.Sprintf(`gate "g" {; from = %s; by = %s; when = true; emit = 100 * value + latest;}; output "out" { from = g };
		input "pulse" { type = int }`, ends[0], ends[1])
	return p
}

// play sends random values, each pace after the last, and returns what the gate has passed and, in no order, what the others show.
func (p gateOfManySources) play(t *testing.T, seed uint64, pace time.Duration, stop func(*owner, ...string) func()) []string {
	o, random, end := newOwner(t, p.source), rand.New(rand.NewPCG(seed, 1)), func() {}
	start := o.now
	for n := range 17 {
		if o.live(start + int64(n+1)*int64(pace)); n%4 == 0 {
			if p.stretches { // a later value has late timers see when they were due
				o.tell("pulse", "0")
			}
			end()
			end = stop(o, slices.DeleteFunc(slices.Clone(p.blocks), func(string) bool { return random.IntN(3) > 0 || n == 16 })...)
			o.live(o.now + int64(pace/2))
		}
		o.tell(gatesInputs[random.IntN(len(gatesInputs))], fmt.Sprint(n))
	}
	end()
	if o.live(o.now + int64(time.Minute)); len(o.failures()) > 0 {
		t.Errorf("seed %d: the reports are %+v", seed, o.failures())
	}
	results := []string{o.printed("out")}
	for _, name := range p.shown {
		results = append(results, fmt.Sprint(slices.Sorted(strings.FieldsSeq(o.printed(name)))))
	}
	return results
}

func TestOutagesChangeNothingThatAGateOfManySourcesPasses(t *testing.T) {
	for how, stop := range outages {
		for _, pace := range []time.Duration{2 * time.Second, 200 * time.Millisecond} {
			for _, mostWaits := range []int{0, 1, 3} {
				t.Run(fmt.Sprintf("%s/%v/%d waits", how, pace, mostWaits), func(t *testing.T) {
					t.Parallel()
					seeds := *modelSeeds
					if testkit.Short() {
						seeds /= 10
					}
					for seed := range seeds {
						p := drawGate(rand.New(rand.NewPCG(seed, 0)), mostWaits, seed%2 == 1)
						calm := p.play(t, seed, pace, func(*owner, ...string) func() { return func() {} })
						if got := p.play(t, seed, pace, stop); !slices.Equal(got, calm) {
							t.Errorf("seed %d: the results are %q, and without outages %q", seed, got, calm)
						}
					}
				})
			}
		}
	}
}

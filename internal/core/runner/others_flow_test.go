package runner

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// See journal/bugs/other-sources-wait-at-a-meeting.md.

var flowSeeds = flag.Uint64("flow", 0, "the number of further seeds for TestEverySourceFlowsThatSharesNoStateWithAStuckOne")

func TestEverySourceFlowsThatSharesNoStateWithAStuckOne(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	// In these, a source waited behind a value, for one that had been overtaken, and at a join that needs no choice.
	for _, seed := range []uint64{85, 96, 112, 196, 224, 280, 397} {
		loseACapability(t, seed, 60)
	}
	loseACapability(t, 165, 200)
	for seed := range 40 + *flowSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { t.Parallel(); loseACapability(t, seed, []int{60, 200}[seed%2]) })
	}
}

// loseACapability has the host of some components stand still while values come, then leaves those without one, and at last brings it back.
func loseACapability(t *testing.T, seed uint64, size int) {
	random := rand.New(rand.NewPCG(seed, 1))
	p, err := workload.Generate(workload.Mixed, seed, size)
	if err != nil {
		t.Fatal(err)
	}
	o, lacking := newOwner(t, p.Source()), p.Capabilities()[random.IntN(len(p.Capabilities()))]
	var lost []string
	for _, c := range p.Components {
		if slices.Contains(c.Needs, lacking) {
			lost = append(lost, c.Name)
		}
	}
	sent := map[int]int64{}
	sweep := func(count int, absent []string) {
		for range count {
			for _, at := range random.Perm(len(p.Inputs)) {
				if input := p.Inputs[at]; !slices.Contains(absent, p.Components[input].Name) {
					sent[input]++
					o.tellLater(p.Components[input].Name, string(new(p.Value(input, int64(input), sent[input])).AppendJSON(nil)))
				}
			}
		}
	}
	// check holds each route that must flow to all its values, once and in order.
	check := func(when string, isAway func(*workload.Stage) bool) {
		for _, output := range p.Outputs {
			oracle, got := p.Oracle(output), map[*workload.Route][]int64{}
			stopped := history.StoppedRoutes(p, oracle.Routes, isAway)
			for text := range strings.FieldsSeq(o.printed(p.Components[output].Name)) {
				v, err := workload.ParseValue([]byte(text))
				o.must(err)
				got[oracle.Route(v.Route)] = append(got[oracle.Route(v.Route)], v.N)
			}
			for _, route := range oracle.Routes {
				var want []int64
				for n := range sent[route.Input()] {
					if route.Passes(n + 1) {
						want = append(want, n+1)
					}
				}
				if !stopped[route] && !slices.Equal(got[route], want) {
					t.Fatalf("seed %d: %s, %s has %v of %s, not %v", seed, when, p.Components[output].Name, got[route], p.Components[route.Input()].Name, want)
				}
			}
		}
	}
	sweep(1, nil)
	thaw := o.freeze(lost...)
	sweep(random.IntN(3), nil)
	thaw()
	o.move(0, lost)
	sweep(3, lost)
	o.live(o.now + int64(time.Second))
	check("without "+lacking, func(s *workload.Stage) bool { return slices.Contains(lost, p.Components[s.Component].Name) })
	o.move(0, nil)
	o.live(o.now + int64(time.Second))
	check("at the end", func(*workload.Stage) bool { return false })
}

package planner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/shape"
)

func drawHome(random *rand.Rand, components int) (in Input) {
	some := func() []string {
		return slices.DeleteFunc([]string{"display", "sensor", "exec"}, func(string) bool { return random.IntN(2) == 0 })
	}
	for c := range components {
		in.Components, in.Previous = append(in.Components, shape.Component{Name: fmt.Sprint("c", c), Needs: some()}), append(in.Previous, Refused)
	}
	for h := range 5 {
		candidate := Candidate{Name: fmt.Sprint("h", h), Offers: some(), Unable: map[string]string{}, Leaving: random.IntN(10) == 0}
		for range components / 4 {
			candidate.Unable[fmt.Sprint("c", random.IntN(components))] = "it has no secret"
		}
		in.Candidates = append(in.Candidates, candidate)
	}
	in.Previous = Place(in).On
	return in
}

func TestSolesAreWhatAPlanWithoutTheirHostRefuses(t *testing.T) {
	for seed := range uint64(200) {
		in := drawHome(rand.New(rand.NewPCG(seed, 0)), 20)
		for h, lost := range in.Candidates {
			without := Input{Components: in.Components, Candidates: slices.Delete(slices.Clone(in.Candidates), h, h+1), Previous: slices.Repeat([]int{Refused}, 20)}
			var want, got []string
			for c, on := range Place(without).On {
				if on == Refused && in.Previous[c] != Refused {
					want = append(want, in.Components[c].Name)
				}
			}
			for _, sole := range Soles(in) {
				if sole.Candidate == lost.Name {
					got = append(got, sole.Components...)
				}
			}
			slices.Sort(want)
			if slices.Sort(got); !slices.Equal(got, want) {
				t.Fatalf("seed %d: without %s, %v stop, and not %v", seed, lost.Name, want, got)
			}
		}
	}
}

func BenchmarkSoles(b *testing.B) {
	for _, components := range []int{200, shape.MaxComponents} {
		in := drawHome(rand.New(rand.NewPCG(1, 0)), components)
		b.Run(fmt.Sprint(components), func(b *testing.B) {
			for b.Loop() {
				Soles(in)
			}
		})
	}
}

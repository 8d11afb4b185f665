package planner

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/shape"
)

var capabilities = []string{"sensor", "storage", "display"}

func some(r *rand.Rand, oneIn int) (list []string) {
	for _, capability := range capabilities {
		if r.IntN(oneIn) == 0 {
			list = append(list, capability)
		}
	}
	return list
}

// generate makes a forest, with extra links, capacities and ailing candidates if rough.
func generate(r *rand.Rand, components, candidates int, rough bool) Input {
	var in Input
	for c := range components {
		component := shape.Component{Name: fmt.Sprint("c", c), Needs: some(r, 5)}
		if c > 0 && r.IntN(8) > 0 {
			component.From = append(component.From, shape.Link{Component: r.IntN(c)})
		}
		if rough && r.IntN(3) == 0 {
			component.From = append(component.From, shape.Link{Component: r.IntN(components)})
		}
		if r.IntN(3) == 0 {
			component.State = "fold"
		}
		in.Components = append(in.Components, component)
		in.Previous = append(in.Previous, max(Refused, r.IntN(2*candidates+1)-candidates-1))
	}
	for host := range candidates {
		candidate := Candidate{Name: fmt.Sprint("h", host), Offers: some(r, 2), Leader: host == 1, Replica: r.IntN(2) == 0}
		if rough {
			candidate.Capacity = r.IntN(2 + components/2)
			candidate.Rank, candidate.Leaving = Rank(max(0, r.IntN(8)-4)), r.IntN(8) == 0
			candidate.Unable = map[string]string{fmt.Sprint("c", r.IntN(components)): "no device"}
		}
		in.Candidates = append(in.Candidates, candidate)
	}
	return in
}

func fits(in Input, c, host int) bool {
	candidate := in.Candidates[host]
	_, unable := candidate.Unable[in.Components[c].Name]
	return !unable && !candidate.Leaving && !slices.ContainsFunc(in.Components[c].Needs, candidate.lacks)
}

func loads(in Input, on []int) (load []int, legal bool) {
	load = make([]int, len(in.Candidates))
	for c, host := range on {
		if host == Refused {
			continue
		}
		load[host]++
		if capacity := in.Candidates[host].Capacity; !fits(in, c, host) || capacity > 0 && load[host] > capacity {
			return nil, false
		}
	}
	return load, true
}

// score lists what Place minimises, most important first.
func score(in Input, on []int) []int {
	var refused, moved, crossings, offReplica, offLeader, offStorage int
	count := func(n *int, condition bool) {
		if condition {
			*n++
		}
	}
	for c, host := range on {
		if count(&refused, host == Refused); host == Refused {
			continue
		}
		count(&moved, host != in.Previous[c])
		for _, link := range in.Components[c].From {
			count(&crossings, on[link.Component] != Refused && on[link.Component] != host)
		}
		count(&offReplica, in.Components[c].State != "" && !in.Candidates[host].Replica)
		count(&offLeader, !in.Candidates[host].Leader)
		count(&offStorage, in.Candidates[host].lacks("storage"))
	}
	return []int{refused, moved, crossings, offReplica, offLeader, offStorage}
}

// bestScore tries every placement.
func bestScore(in Input, on []int) (best []int) {
	if _, legal := loads(in, on); !legal {
		return nil
	}
	if len(on) == len(in.Components) {
		return score(in, on)
	}
	for host := Refused; host < len(in.Candidates); host++ {
		if s := bestScore(in, append(on, host)); s != nil && (best == nil || slices.Compare(s, best) < 0) {
			best = s
		}
	}
	return best
}

func TestForestsArePlacedOptimally(t *testing.T) {
	for seed := range uint64(400) {
		in := generate(rand.New(rand.NewPCG(seed, 1)), 6, 3, false)
		if got, want := score(in, Place(in).On), bestScore(in, nil); !slices.Equal(got, want) {
			t.Fatalf("seed %d: scored %v, but %v is possible", seed, got, want)
		}
	}
}

func TestNothingIsRefusedNeedlessly(t *testing.T) {
	for seed := range uint64(600) {
		in := generate(rand.New(rand.NewPCG(seed, 2)), 6, 3, true)
		if got, want := score(in, Place(in).On)[0], bestScore(in, nil)[0]; got != want {
			t.Fatalf("seed %d: refused %d, but %d is possible", seed, got, want)
		}
	}
}

func TestPlacementsAreLegalAndSettled(t *testing.T) {
	for seed := range uint64(3000) {
		r := rand.New(rand.NewPCG(seed, 3))
		in := generate(r, 1+r.IntN(40), r.IntN(8), true)
		got := Place(in)
		load, legal := loads(in, got.On)
		if !legal || !reflect.DeepEqual(got, Place(in)) {
			t.Fatalf("seed %d: %v is illegal or not repeatable", seed, got.On)
		}
		for c, on := range got.On {
			if (on == Refused) != (got.Reasons[c] != "") {
				t.Fatalf("seed %d: component %d is on %d with reason %q", seed, c, on, got.Reasons[c])
			}
			for host, candidate := range in.Candidates {
				room := fits(in, c, host) && (candidate.Capacity == 0 || load[host] < candidate.Capacity)
				if room && (on == Refused || in.Candidates[on].Rank > candidate.Rank) {
					t.Fatalf("seed %d: component %d is on %d, though %d has room", seed, c, on, host)
				}
			}
		}
		if in.Previous = got.On; !slices.Equal(Place(in).On, got.On) {
			t.Fatalf("seed %d: planning again moved %v to %v", seed, got.On, Place(in).On)
		}
	}
}

func TestReasons(t *testing.T) {
	both := []string{"display", "storage"}
	for want, candidates := range map[string][]Candidate{
		"no live member offers display": {{Name: "nas", Offers: both[1:]}},
		"no live member offers display (tv withdrew it: unplugged)": {
			{Name: "tv", Withdrawn: map[string]string{"display": "unplugged"}}},
		"no live member offers display (tv is leaving)":        {{Name: "tv", Offers: both, Leaving: true}},
		"no single live member offers all of display, storage": {{Offers: both[:1]}, {Offers: both[1:]}},
		"no single live member offers all of display, storage (tv withdrew storage: its disk has stalled)": {
			{Name: "nas", Offers: both[1:]}, {Name: "tv", Offers: both[:1], Withdrawn: map[string]string{"storage": "its disk has stalled"}}},
		"no live member can run it (tv: no such file)": {
			{Name: "tv", Offers: both, Unable: map[string]string{"show": "no such file"}}},
		"no live member can run it (tv, pi: no such file; nas: no secret)": {
			{Name: "tv", Offers: both, Unable: map[string]string{"show": "no such file"}},
			{Name: "nas", Offers: both, Unable: map[string]string{"show": "no secret"}},
			{Name: "pi", Offers: both, Unable: map[string]string{"show": "no such file"}}},
		"every live member that can run it is at capacity (tv holds 1)": {{Name: "tv", Offers: both, Capacity: 1}},
	} {
		components := []shape.Component{{Name: "first", Needs: both}, {Name: "show", Needs: both}}
		if got := Place(Input{Components: components, Candidates: candidates}).Reasons[1]; got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAReasonNamesAMemberThatMayBeLive(t *testing.T) {
	got := Place(Input{
		Components: []shape.Component{{Name: "show", Needs: []string{"display"}}},
		Candidates: []Candidate{{Name: "nas"}},
		Silent:     []Candidate{{Name: "pi"}, {Name: "tv", Offers: []string{"display"}}},
	})
	if want := "it needs display, and the leader has no answer from tv"; got.On[0] != Refused || got.Reasons[0] != want {
		t.Errorf("got %v, want a refusal because %s", got, want)
	}
}

func BenchmarkPlace(b *testing.B) {
	for _, size := range []int{200, shape.MaxComponents} {
		in := generate(rand.New(rand.NewPCG(1, 1)), size, shape.MaxMembers, true)
		in.Previous = nil
		for host := range in.Candidates {
			in.Candidates[host].Capacity = size / shape.MaxMembers
		}
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			for b.Loop() {
				Place(in)
			}
		})
	}
}

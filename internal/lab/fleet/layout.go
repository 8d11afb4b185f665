// Package fleet runs thousands of Bodies on shared host processes, disturbs them, and checks each.
//
// Everything about a run follows from its [Config]: who is a member of what, each program, each
// rate and each fault. So every machine works out the whole run alone, starts and harms only its
// own processes, and loads and checks only the Bodies that were founded on them. Machines share
// nothing but the product's own traffic, and their [Digest]s are merged afterwards.
package fleet

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// Config is what all machines of a run must agree on.
type Config struct {
	Seed uint64 `json:"seed"`
	// Scenarios follow each other on one fleet.
	Scenarios []Scenario `json:"scenarios"`
	Bodies    int        `json:"bodies"`
	Processes int        `json:"processes"`
	Machines  int        `json:"machines"`
	// Full Bodies take Rate inputs a second, and the others from Least to ten times that.
	Full  int     `json:"full_rate_bodies"`
	Rate  float64 `json:"full_rate"`
	Least float64 `json:"least_rate"`
	// Hit Bodies are in the storm's path.
	Hit int `json:"-"`
	// Slow processes that store, in each neighbourhood, are held up for half of the time.
	Slow int `json:"slow"`
	// Surge multiplies every rate in an Overload.
	Surge float64 `json:"-"`
	// The load rises in WarmUp, and Calm is measured before the scenarios. Each lasts for Duration, or if that is zero for its usual time.
	WarmUp   time.Duration `json:"-"`
	Calm     time.Duration `json:"-"`
	Duration time.Duration `json:"-"`
	// Tick is the least time between one Body's sends. The wait counts as latency.
	Tick time.Duration `json:"-"`
}

// Neighbourhood is the least number of processes from which a Body draws its members.
const Neighbourhood = 25

const components = 200

// layout is a whole run, as every machine sees it.
type layout struct {
	Config
	neighbourhoods [][]*site
	sites          []*site
	homes          []*home
	phases         []phase
	acts           []act
	// surge is when the rates are multiplied, and famine when processes are starved.
	surge, famine phase
}

// site is the place of one host process.
type site struct {
	number, neighbourhood int
	// slot is its place among the processes of its machine.
	machine, slot int
	offers        []string
	slow, starved bool
	// wary keeps the default, by which only the host's first Body may use it as a stand-in.
	wary    bool
	homes   []*home
	outages []outage
}

// home is the plan for one Body.
type home struct {
	number int
	// members starts with the founder, whose machine loads and checks the Body.
	members []*site
	rate    float64
	shape   workload.Shape
	outages []outage
	floods  bool
}

func newLayout(config Config) *layout {
	l := &layout{Config: config}
	random := l.random("layout", 0)
	l.placeSites(random)
	for number := range l.Bodies {
		h := &home{number: number, rate: l.Rate, shape: workload.Reference}
		if number >= l.Full {
			h.rate = l.Least * math.Pow(10, math.Pow(random.Float64(), 2))
			h.shape = []workload.Shape{workload.Reference, workload.Mixed}[random.IntN(2)]
		}
		h.members = drawMembers(random, l.neighbourhoods[number%len(l.neighbourhoods)], random.IntN(sparseEvery) == 0)
		for _, s := range h.members {
			s.homes = append(s.homes, h)
		}
		l.homes = append(l.homes, h)
	}
	l.deal()
	l.chooseSlow(l.random("slow", 0))
	l.schedule(l.random("faults", 0))
	return l
}

// random returns the series of numbers for one purpose.
func (l *layout) random(purpose string, number int) *rand.Rand {
	return rand.New(rand.NewChaCha8(derive(l.Seed, purpose, number)))
}

// placeSites gives each process a neighbourhood and what it offers.
func (l *layout) placeSites(random *rand.Rand) {
	l.neighbourhoods = make([][]*site, max(1, l.Processes/Neighbourhood))
	for number := range l.Processes {
		at := number * len(l.neighbourhoods) / l.Processes
		s := &site{number: number, neighbourhood: at}
		if number%5 < 3 {
			s.offers = []string{"storage"}
		}
		l.sites, l.neighbourhoods[at] = append(l.sites, s), append(l.neighbourhoods[at], s)
	}
	for _, sites := range l.neighbourhoods {
		for i := 0; offering(sites, "storage") < 3; i++ {
			sites[i].offers = []string{"storage"}
		}
		for _, s := range sites {
			s.wary = !s.stores() && s.number%2 == 0
		}
		for _, offer := range []string{"display", "sensor"} {
			for _, s := range shuffled(random, sites)[:len(sites)*2/5] {
				s.offers = append(s.offers, offer)
			}
		}
	}
}

// sparseEvery is how rarely a Body has only one or two members that offer storage.
const sparseEvery = 10

// drawMembers draws 3 to 8 sites, 5 on average, until they can run a program. Three or more offer
// storage, unless the Body is to be sparse and the neighbourhood allows that. Three are always willing to hold.
func drawMembers(random *rand.Rand, sites []*site, sparse bool) []*site {
	sizes := []int{3, 3, 3, 4, 4, 4, 5, 5, 5, 6, 6, 7, 7, 8}
	size := min(sizes[random.IntN(len(sizes))], len(sites))
	for attempt := 1; ; attempt++ {
		members := shuffled(random, sites)[:size]
		storing := offering(members, "storage")
		willing := count(members, func(s *site) bool { return !s.wary })
		if storing > 0 && willing >= 3 && (storing < 3) == (sparse && attempt < 500) && offering(members, "display") > 0 && offering(members, "sensor") > 0 {
			return slices.Clone(members)
		}
		if attempt%1000 == 0 {
			size++ // in this neighbourhood, so few cannot offer everything
		}
	}
}

// name is what the Body calls its member on a site, after so many replacements of that site's host.
func (h *home) name(s *site, generation int) string {
	return fmt.Sprintf("b%d-h%d-g%d", h.number, s.number, generation)
}

func (s *site) stores() bool { return slices.Contains(s.offers, "storage") }

// mayHold reports whether the member on a site is one that the Body can be expected to make a holder.
func (h *home) mayHold(s *site) bool { return s.stores() || offering(h.members, "storage") < 3 }

func offering(sites []*site, offer string) int {
	return count(sites, func(s *site) bool { return slices.Contains(s.offers, offer) })
}

func count[T any](items []T, counts func(T) bool) (n int) {
	for _, item := range items {
		if counts(item) {
			n++
		}
	}
	return n
}

func shuffled[T any](random *rand.Rand, items []T) []T {
	items = slices.Clone(items)
	random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

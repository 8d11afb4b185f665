package workload

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
)

// Shape names a family of programs.
type Shape string

// The shapes.
const (
	// Reference is 25 paths of 8, each from a sensor through a keyed fold on storage to a display.
	Reference Shape = "reference"
	// Deep is paths like the reference's, ten times as long.
	Deep Shape = "deep"
	// Wide is many paths of an input, a fold and an output.
	Wide Shape = "wide"
	// FanOut is one input read by many branches.
	FanOut Shape = "fan-out"
	// FanIn is many inputs into one fold.
	FanIn Shape = "fan-in"
	// Merges is merges with several readers each, which must agree on the interleaving.
	Merges Shape = "merges"
	// Mixed is a random graph with filters, diamonds, and folds with and without storage.
	Mixed Shape = "mixed"
	// Custom is Mixed with needs that include CustomCapabilities.
	Custom Shape = "custom"
	// LargeValues has one value of 2 MiB among every 500 small ones.
	LargeValues Shape = "large-values"
	// LargeState adds 4 KiB of state with nearly every value, up to 1 GiB for each fold.
	LargeState Shape = "large-state"
)

// Shapes lists every shape.
var Shapes = []Shape{Reference, Deep, Wide, FanOut, FanIn, Merges, Mixed, Custom, LargeValues, LargeState}

// CustomCapabilities are those that Custom programs need besides the built-in ones.
var CustomCapabilities = []string{"gpu", "speaker"}

// Generate makes a program of this shape with about size components, or its usual number if
// size is zero. The same arguments give the same program and values.
func Generate(shape Shape, seed uint64, size int) (*Program, error) {
	if size < 0 {
		return nil, fmt.Errorf("a program cannot have %d components", size)
	}
	g := &generator{
		// Four numbers of 8 bytes, a key of about 4 and this pad make 64 bytes.
		Program: &Program{Name: string(shape), Seed: seed, index: map[string]int{}, keys: zipf(200), padBytes: 28},
		random:  rand.New(rand.NewPCG(seed, 0x776f726b)),
		needs:   []string{"storage", "display", "sensor"},
	}
	switch shape {
	case Reference:
		g.paths(cmp.Or(size, 200), 8)
		g.inputs = zipf(len(g.Inputs))
		return g.Program, nil
	case Deep:
		g.paths(cmp.Or(size, 240), min(80, cmp.Or(size, 80)))
	case Wide:
		g.paths(cmp.Or(size, 300), 3)
	case FanOut:
		g.fanOut(cmp.Or(size, 60))
	case FanIn:
		g.fanIn(cmp.Or(size, 100))
	case Merges:
		g.merges(cmp.Or(size, 60))
	case Custom:
		g.needs = append(g.needs, CustomCapabilities...)
		fallthrough
	case Mixed:
		g.mixed(cmp.Or(size, 60))
	case LargeValues:
		g.largeEvery, g.largeBytes = 500, largestPad
		g.paths(cmp.Or(size, 16), 4)
	case LargeState:
		g.keys, g.padBytes, g.keepPads = uniform(1<<18), 4096, true
		g.paths(cmp.Or(size, 4), 4)
	default:
		return nil, fmt.Errorf("unknown shape %q: the shapes are %v", shape, Shapes)
	}
	g.inputs = uniform(len(g.Inputs))
	g.findPassing()
	return g.Program, nil
}

type generator struct {
	*Program
	random   *rand.Rand
	needs    []string
	keepPads bool
}

func (g *generator) add(kind Kind, need string, from ...int) int {
	at := len(g.Components)
	c := Component{Name: fmt.Sprintf("%s_%d", kind, at), Kind: kind, From: from, rule: rule{salt: g.random.Int64N(1000) + 1}}
	if need != "" {
		c.Needs = []string{need}
	}
	switch kind {
	case Input:
		g.Inputs = append(g.Inputs, at)
	case Output:
		g.Outputs = append(g.Outputs, at)
	case Fold:
		c.keepPad = g.keepPads
	}
	g.index[c.Name] = at
	g.Components = append(g.Components, c)
	return at
}

// sometimes returns a random need half of the time.
func (g *generator) sometimes() string {
	if g.random.IntN(2) == 0 {
		return ""
	}
	return g.needs[g.random.IntN(len(g.needs))]
}

// sieve adds a filter that really drops values.
func (g *generator) sieve(from int) int {
	at := g.add(Filter, g.sometimes(), from)
	g.Components[at].every = 3 + g.random.Int64N(8)
	return at
}

// marked adds a map after which values have a route of their own.
func (g *generator) marked(from int) int {
	at := g.add(Map, g.sometimes(), from)
	g.Components[at].mark = int64(at)
	return at
}

// paths adds separate paths, whose filters pass everything so that each input has an output.
func (g *generator) paths(size, length int) {
	length = max(3, length)
	for range max(1, size/length) {
		at := g.add(Input, "sensor")
		for step := 1; step < length-1; step++ {
			switch {
			case step == length/2:
				at = g.add(Fold, "storage", at)
			case step%4 == 1:
				at = g.add(Filter, "", at)
			default:
				at = g.add(Map, "", at)
			}
		}
		g.add(Output, "display", at)
	}
}

func (g *generator) fanOut(size int) {
	root := g.add(Map, "", g.add(Input, "sensor"))
	for len(g.Outputs) < 2 || len(g.Components) < size {
		at := root
		if g.random.IntN(3) == 0 {
			at = g.sieve(at)
		}
		g.add(Output, g.sometimes(), g.add(Fold, g.sometimes(), at))
	}
}

func (g *generator) fanIn(size int) {
	var sources []int
	for len(sources) < 2 || len(g.Components) < size-2 {
		at := g.add(Input, g.sometimes())
		if g.random.IntN(2) == 0 {
			at = g.add(Map, "", at)
		}
		sources = append(sources, at)
	}
	g.add(Output, "display", g.add(Fold, "storage", sources...))
}

func (g *generator) merges(size int) {
	for len(g.Components) < max(1, size) {
		var sources []int
		for range 2 + g.random.IntN(3) {
			sources = append(sources, g.add(Input, g.sometimes()))
		}
		merge := g.add(Merge, g.sometimes(), sources...)
		for reader := range 2 + g.random.IntN(2) {
			g.add(Output, g.sometimes(), g.add(Fold, g.needs[reader], merge))
		}
	}
}

// branch is a port of a random graph, with what limits the things that may follow it.
type branch struct {
	at, routes, sieves int
	folded             bool
}

// mixed grows a graph from its loose ends, and closes each with an output.
func (g *generator) mixed(size int) {
	var ends []branch
	for range 1 + size/15 + g.random.IntN(2) {
		ends = append(ends, branch{at: g.add(Input, g.sometimes()), routes: 1})
	}
	for len(g.Components)+len(ends) < size {
		i, j := g.random.IntN(len(ends)), g.random.IntN(len(ends))
		end, other := &ends[i], ends[j]
		switch choice := g.random.IntN(10); {
		case choice < 2 && !end.folded && end.sieves < 2:
			end.at = g.sieve(end.at)
			end.sieves++
		case choice < 4:
			end.at, end.folded = g.add(Fold, g.sometimes(), end.at), true
		case choice < 6:
			fork := *end
			fork.at = g.marked(end.at)
			ends = append(ends, fork)
		case choice < 8 && i != j && end.routes+other.routes <= 8:
			kind := []Kind{Merge, Map, Fold}[g.random.IntN(3)]
			*end = branch{
				at:     g.add(kind, g.sometimes(), end.at, other.at),
				routes: end.routes + other.routes, sieves: max(end.sieves, other.sieves),
				folded: end.folded || other.folded || kind == Fold,
			}
			ends = slices.Delete(ends, j, j+1)
		default:
			end.at = g.add(Map, g.sometimes(), end.at)
		}
	}
	for _, end := range ends {
		g.add(Output, g.sometimes(), end.at)
	}
}

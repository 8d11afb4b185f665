package workload

import (
	"math/big"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
)

// choicesSince is the first language in which a join can say that it lets others pass. Before that, each does so unasked.
const choicesSince version.Number = 6

// In returns the same program, as it is written for a Body of that version.
func (p Program) In(language version.Number) *Program {
	if language < choicesSince {
		p.passing = nil
	}
	return &p
}

// findPassing names the joins that need a choice. They let others pass, since a fault run expects outputs while any one host is away.
func (p *Program) findPassing() {
	edges := map[Kind]shape.Edge{Input: shape.Input, Output: shape.Output}
	shapes := make([]shape.Component, len(p.Components))
	for i, c := range p.Components {
		shapes[i] = shape.Component{Edge: edges[c.Kind], Plain: edges[c.Kind] == shape.Inner}
		for _, from := range c.From {
			shapes[i].From = append(shapes[i].From, shape.Link{Component: from})
		}
	}
	for _, c := range shape.Undecided(shapes) {
		p.passing = append(p.passing, p.Components[c].Name)
	}
	inputs := make([]big.Int, len(shapes))
	p.readers = make([]int, len(shapes))
	for c, bypass := range shape.Bypasses(shapes) {
		meets := false
		for _, from := range p.Components[c].From {
			meets = meets || new(big.Int).And(&inputs[c], &inputs[from]).Sign() != 0
			inputs[c].Or(&inputs[c], &inputs[from])
			p.readers[from]++
		}
		if p.Components[c].Kind == Input {
			inputs[c].SetBit(&inputs[c], c, 1)
		}
		p.mixed, p.meets = append(p.mixed, bypass.Mixed), append(p.meets, meets)
	}
}

// LetsPass reports whether the component at this position is a join that says so.
func (p *Program) LetsPass(c int) bool { return slices.Contains(p.passing, p.Components[c].Name) }

// FixesOrder reports whether the order in which a component emits must hold from there on, since it has state or several readers.
func (p *Program) FixesOrder(c int) bool {
	return p.Components[c].Kind == Fold || p.readers != nil && p.readers[c] > 1
}

// mayBeSkimmed reports whether a later meeting may take one source's values of a component from behind another's, if nothing between fixes their order.
func (p *Program) mayBeSkimmed(c int) bool { return p.mixed != nil && p.mixed[c] && !p.FixesOrder(c) }

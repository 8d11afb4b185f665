package workload

import (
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
}

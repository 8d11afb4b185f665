package program

import (
	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// This file gives a program the streams errors and troubles. Each is an input that the Body fills itself, and that
// exists only if something reads it. A component that the program calls troubles hides that stream.

// newsLanguage is the first that has them.
const newsLanguage = 4

// listen declares the input for one of those streams, unless name is something else or is taken.
func (o *outline) listen(name string, at hcl.Range) {
	if name != shape.Errors && name != shape.Troubles || o.language < newsLanguage || o.top.components[name] != nil || o.top.groups[name] != nil {
		return
	}
	block := &hclsyntax.Block{Type: name, Labels: []string{name}, Body: &hclsyntax.Body{SrcRange: at}, TypeRange: at, LabelRanges: []hcl.Range{at}}
	d := &declaration{Component: shape.Component{Name: name, Kind: name, Hears: true}, block: block, scope: o.top}
	o.top.components[name], o.listeners = d, append(o.listeners, d)
}

// TellsOfOutage lets a standard effect say that it has the program's notice of an outage.
func (b *builder) TellsOfOutage() {
	if b.tellsOfOutage != "" && b.tellsOfOutage != b.d.Name {
		b.Fail("outage", "a program has one notice of an outage, and %s has that", b.tellsOfOutage)
	}
	b.tellsOfOutage = b.d.Name
}

// kindOf returns the kind that builds a declaration.
func (o *outline) kindOf(d *declaration) (component.Kind, bool) {
	if !d.Hears {
		return o.kinds.Lookup(d.Kind)
	}
	return component.Kind{Name: d.Kind, Standard: true, Replays: true, Build: func(b component.Builder) component.Processor {
		b.Input(record.NewsType)
		b.Port("", record.NewsType)
		return component.Forward{}
	}}, true
}

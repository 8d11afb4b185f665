package program

import (
	"maps"
	"slices"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/lang/expr"
)

// A failed value's text cannot tell its own call's id, in an inner record, from one that it only quotes. The program can,
// where it has made that field from the input's alone. See journal/bugs/call-told-of-anothers-failure.md.

const innerCallsSince version.Number = 7

// A carrier emits for one value at a time. Its attribute says what, and sees that value as a variable. Without the attribute, it may pass the value on.
type carrier struct {
	attribute, variable string
	passes              bool
}

var carriers = map[string]carrier{
	"map": {"to", "value", false}, "fold": {"emit", "value", false}, "gate": {"emit", "value", true},
	"request": {"emit", "request", false}, "exec": {"emit", "request", false},
	"merge": {passes: true}, "filter": {passes: true}, "route": {passes: true}, "changed": {passes: true},
	"delay": {passes: true}, "debounce": {passes: true}, "rate_limit": {passes: true}, "during": {passes: true},
}

// idPlaces says what is sure of the ids in a value. The zero value knows nothing.
type idPlaces struct {
	whole  holding
	fields map[string]idPlaces
}

type holding int

const (
	// noID is what the program has made from constants, and madeFromID what it has made from those and the ownID of the value's call.
	// None of them can be the id of another call.
	noID holding = iota + 1
	madeFromID
	ownID
)

func recordWith(field string, inner idPlaces) idPlaces {
	return idPlaces{fields: map[string]idPlaces{field: inner}}
}

// noteInnerCalls sets each component's CallIn.
func noteInnerCalls(ordered []*declaration, shapes []shape.Component) {
	if !slices.ContainsFunc(shapes, takesCalls) {
		return
	}
	emitted := make([]idPlaces, len(shapes))
	for c, d := range ordered {
		component, first := &shapes[c], true
		var taken idPlaces
		for input, link := range component.From {
			switch {
			case component.IsSetting(input):
			case first:
				taken, first = emitted[link.Component], false
			default:
				taken = taken.and(emitted[link.Component])
			}
		}
		path := taken.pathTo(ownID)
		if path == nil {
			path = taken.pathTo(madeFromID)
		}
		if len(path) > 1 {
			component.CallIn = path[:len(path)-1]
		}
		if takesCalls(*component) {
			emitted[c] = recordWith(record.CallField, idPlaces{whole: ownID})
		} else if !first {
			emitted[c] = taken.through(d)
		}
	}
}

func takesCalls(c shape.Component) bool {
	return c.Edge == shape.Input && len(c.From) == 0 && record.CarriesCall(c.Inbox)
}

// through returns the places in what a component emits.
func (p idPlaces) through(d *declaration) idPlaces {
	if d.pairs != nil {
		return p
	}
	kind := carriers[d.Kind]
	if attribute := d.block.Body.Attributes[kind.attribute]; attribute != nil {
		return recordWith(kind.variable, p).in(attribute.Expr)
	} else if kind.passes {
		return p
	}
	return idPlaces{}
}

// in returns the places in the result of an expression, whose variables are the fields of p.
func (p idPlaces) in(e hclsyntax.Expression) idPlaces {
	switch e := e.(type) {
	case *hclsyntax.ParenthesesExpr:
		return p.in(e.Expression)
	case *hclsyntax.ConditionalExpr:
		return p.in(e.TrueResult).and(p.in(e.FalseResult))
	case *hclsyntax.ScopeTraversalExpr:
		return p.at(e.Traversal)
	case *hclsyntax.RelativeTraversalExpr:
		return p.in(e.Source).at(e.Traversal)
	case *hclsyntax.ObjectConsExpr:
		return p.over(idPlaces{}, e)
	case *hclsyntax.FunctionCallExpr:
		if e.Name == "merge" {
			return p.merged(e.Args)
		}
	}
	made := idPlaces{whole: noID}
	for _, variable := range e.Variables() {
		part := p.at(variable).whole
		if part == 0 {
			return idPlaces{}
		}
		made.whole = max(made.whole, min(part, madeFromID))
	}
	return made
}

// over returns the places in a record once a literal's fields have replaced its own.
func (p idPlaces) over(under idPlaces, literal *hclsyntax.ObjectConsExpr) idPlaces {
	fields := map[string]idPlaces{}
	maps.Copy(fields, under.fields)
	for _, item := range literal.Items {
		name, isPlain := expr.KeyName(item.KeyExpr)
		if !isPlain { // It may take the place of another.
			return idPlaces{}
		}
		fields[name] = p.in(item.ValueExpr)
	}
	return idPlaces{fields: fields}
}

func (p idPlaces) merged(records []hclsyntax.Expression) (result idPlaces) {
	for _, e := range records {
		if literal, ok := e.(*hclsyntax.ObjectConsExpr); ok {
			result = p.over(result, literal)
		} else { // It may have any field.
			result = idPlaces{fields: p.in(e).fields}
		}
	}
	return result
}

// at returns the places in a part of the value.
func (p idPlaces) at(path hcl.Traversal) idPlaces {
	for _, step := range path {
		if p.whole == 0 {
			p = p.fields[expr.StepName(step)]
		}
	}
	return p
}

// and returns what is sure of a value that may be either of two.
func (p idPlaces) and(other idPlaces) idPlaces {
	switch {
	case p.whole == noID:
		return other
	case other.whole == noID:
		return p
	}
	both := idPlaces{whole: min(p.whole, other.whole), fields: map[string]idPlaces{}}
	for field, inner := range p.fields {
		both.fields[field] = inner.and(other.fields[field])
	}
	return both
}

// pathTo returns the first path of fields that ends at such an id, in a field of its name.
func (p idPlaces) pathTo(id holding) []string {
	if p.fields[record.CallField].whole == id {
		return []string{record.CallField}
	}
	for _, field := range slices.Sorted(maps.Keys(p.fields)) {
		if rest := p.fields[field].pathTo(id); rest != nil {
			return append([]string{field}, rest...)
		}
	}
	return nil
}

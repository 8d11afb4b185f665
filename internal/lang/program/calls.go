package program

import (
	"maps"
	"slices"

	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/lang/expr"
)

// A failed value's text cannot tell its own call's id, in an inner record, from one that it only quotes. The program can,
// where it has plainly copied the input's field there. See journal/bugs/call-told-of-anothers-failure.md.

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

// idPlaces says where a value is sure to have its call's id: nowhere if it is nil, as a whole if it is empty, and otherwise within these fields.
type idPlaces map[string]idPlaces

// noteInnerCalls sets each component's CallIn.
func noteInnerCalls(ordered []*declaration, shapes []shape.Component) {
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
		if path := taken.pathToCall(); len(path) > 1 {
			component.CallIn = path[:len(path)-1]
		}
		if component.Edge == shape.Input && len(component.From) == 0 && record.CarriesCall(component.Inbox) {
			emitted[c] = idPlaces{record.CallField: {}}
		} else if taken != nil {
			emitted[c] = taken.through(d)
		}
	}
}

// through returns the places in what a component emits.
func (p idPlaces) through(d *declaration) idPlaces {
	if d.pairs != nil {
		return p
	}
	kind := carriers[d.Kind]
	if attribute := d.block.Body.Attributes[kind.attribute]; attribute != nil {
		return idPlaces{kind.variable: p}.in(attribute.Expr)
	} else if kind.passes {
		return p
	}
	return nil
}

// in returns the places in the result of an expression, whose variables are the fields of p.
func (p idPlaces) in(e hclsyntax.Expression) (result idPlaces) {
	switch e := e.(type) {
	case *hclsyntax.ParenthesesExpr:
		return p.in(e.Expression)
	case *hclsyntax.ConditionalExpr:
		return p.in(e.TrueResult).and(p.in(e.FalseResult))
	case *hclsyntax.ObjectConsExpr:
		for _, item := range e.Items {
			name, isPlain := expr.KeyName(item.KeyExpr)
			if !isPlain { // It may take the place of another.
				return nil
			}
			result = result.with(name, p.in(item.ValueExpr))
		}
	case *hclsyntax.ScopeTraversalExpr:
		if path := dotted(e); path != nil {
			result = p
			for _, name := range path {
				result = result[name]
			}
		}
	}
	return result
}

func (p idPlaces) with(field string, inner idPlaces) idPlaces {
	if inner != nil && p == nil {
		return idPlaces{field: inner}
	} else if inner != nil {
		p[field] = inner
	}
	return p
}

// and returns the places that two values of one type share.
func (p idPlaces) and(other idPlaces) (both idPlaces) {
	if len(p) == 0 && p != nil {
		return other
	}
	for field, inner := range p {
		if other[field] != nil {
			both = both.with(field, inner.and(other[field]))
		}
	}
	return both
}

// pathToCall returns the first path of fields that ends at the id, in a field of its name.
func (p idPlaces) pathToCall() []string {
	if id := p[record.CallField]; id != nil && len(id) == 0 {
		return []string{record.CallField}
	}
	for _, field := range slices.Sorted(maps.Keys(p)) {
		if rest := p[field].pathToCall(); rest != nil {
			return append([]string{field}, rest...)
		}
	}
	return nil
}

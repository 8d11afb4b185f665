package expr

import "github.com/hearthnet/bodyline/internal/lang/value"

// operand is how a part of an expression gets one of its arguments. Most are a variable or one of
// its fields, which are read in place: a closure for each would be a call and a cache line more.
type operand struct {
	// run is nil for a variable.
	run code
	place
}

// place is a variable's slot, and one of its fields unless that is allFields.
type place struct{ slot, field int32 }

const allFields = -1

func (p place) read(f *frame) value.Value {
	if p.field == allFields {
		return f.slots[p.slot]
	}
	return f.slots[p.slot].Index(int(p.field))
}

func (o operand) get(f *frame) value.Value {
	if o.run != nil {
		return o.run(f)
	}
	return o.read(f)
}

func (n node) operand() operand {
	if n.place != nil {
		return operand{place: *n.place}
	}
	return operand{run: n.run}
}

// placed returns the node that reads a place.
func placed(p place, of *value.Type) node { return node{of: of, run: p.read, place: &p} }

// computed returns n with other code.
func (n node) computed(run code) node { return node{of: n.of, run: run, at: n.at} }

// binary returns the code for compute of two nodes. The second is often a constant.
func binary(a, b node, compute func(a, b value.Value) value.Value) code {
	switch {
	case b.constant && a.place != nil:
		left, right := *a.place, b.run(nil)
		return func(f *frame) value.Value { return compute(left.read(f), right) }
	case b.constant:
		left, right := a.run, b.run(nil)
		return func(f *frame) value.Value { return compute(left(f), right) }
	}
	left, right := a.operand(), b.operand()
	return func(f *frame) value.Value { return compute(left.get(f), right.get(f)) }
}

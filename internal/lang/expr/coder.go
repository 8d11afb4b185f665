package expr

import (
	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

// Routine is a component that is all expressions. Its code can be joined with that of its neighbours.
type Routine interface {
	// Assemble writes the code for one value, which is at v. That loads state at most once, and emits
	// on each port from at most one spot.
	Assemble(c *Coder, v vm.Place)
}

// Effects is what a Routine's code can do besides computing.
type Effects interface {
	Emit(port int, v vm.Place)
	// Load looks a key up. Unless it is found, the state's registers are the routine's to set. Store changes the same key.
	Load(key vm.Place, of *value.Type) (state, found vm.Place)
	Store(state vm.Place)
}

// Coder assembles expressions.
type Coder struct {
	vm.Assembler
	Effects
	// Careful has each expression name itself in failures and keep its own limit of work. Code
	// without that must be run with an allowance below any such limit.
	Careful bool

	slots [maxSlots]vm.Place
}

// Eval writes the code of an expression, for variables at these places.
func (c *Coder) Eval(e *Expr, args ...vm.Place) vm.Place {
	if copy(c.slots[:], args); c.Careful {
		c.Call(tBool, func(m *vm.Machine, large []val) val {
			m.Limit(e.label, stepsFor(m, large))
			return val{}
		}, vm.Record(args...).Large(nil)...)
	}
	return e.root(c)
}

// Fail writes a failure of the routine's own.
func (c *Coder) Fail(cause string) {
	c.Call(tBool, func(m *vm.Machine, _ []val) val {
		m.Limit("", 0)
		vm.Failf("%s", cause)
		return val{}
	})
}

// code writes the instructions for one part of an expression, and returns where they leave its value.
type code func(*Coder) vm.Place

func (c *Coder) all(codes []code) []vm.Place {
	places := make([]vm.Place, len(codes))
	for i, code := range codes {
		places[i] = code(c)
	}
	return places
}

// calling returns the node that computes its arguments in order, and passes them to a function.
func calling(of typ, function vm.Function, args ...code) node {
	return node{of: of, run: func(c *Coder) vm.Place { return c.Call(of, function, c.all(args)...) }}
}

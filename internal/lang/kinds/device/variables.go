package device

import (
	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/wrapped"
)

// Moment is the time at which an order is made, and the program's variables as they were then.
type Moment = expr.Moment

// Variables is the part of a standard kind's Builder that concerns the program's variables.
// By default, any expression of a block with from may read them, and finds them in the Context's Evaluator.
type Variables interface {
	// NamesVariable reports whether an attribute names one.
	NamesVariable(attribute string) bool
	// ReadsVariables reports whether an expression that has been compiled so far does.
	ReadsVariables() bool
	// WithoutVariables keeps them from attributes that are also evaluated when no value has just come.
	WithoutVariables(attributes ...string)
	// Follow compiles an attribute over the variables alone, and also returns what it gives for their starts.
	// The Processor must be a program.Follower.
	Follow(attribute string, want *component.Type) (_ *component.Expr, start component.Value)
}

// MomentOf returns that of a call.
func MomentOf(ctx component.Context) Moment {
	at := Moment{Now: ctx.Now()}
	if sees, ok := wrapped.As[interface{ Variables() component.Value }](ctx); ok {
		at.Variables = sees.Variables()
	}
	return at
}

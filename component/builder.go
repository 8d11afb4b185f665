package component

import (
	"time"

	"github.com/hearthnet/bodyline/internal/lang/expr"
)

// Expr is a compiled expression. Eval takes the time and then its variables, in order.
type Expr = expr.Expr

// Evaluator is the working memory in which a call computes its expressions.
type Evaluator = expr.Evaluator

// Var names a variable that an expression may use. Every expression may also use now.
type Var = expr.Var

// VarExpr returns the expression that is just its variable number i, which has type t.
func VarExpr(i int, t *Type) *Expr { return expr.Variable(i, t) }

// Builder gives a kind one block of a program, and takes its description of the component.
//
// A method that finds a mistake reports it with its position and does not return, like
// testing.T.Fatal, so Build needs no error handling. An attribute that Build never asks about is
// reported as unknown. A name such as "headers.Accept" reaches into an attribute that is written
// as an object.
type Builder interface {
	// Name is the component's name.
	Name() string
	// Language is the version that the Body had when the program was deployed, or 0 if that was before version 4.
	// A deployed component must be built with the same types for good, so a kind changes them only for a later language.
	Language() int
	// Zone is the program's time zone. It is UTC unless HasZone.
	Zone() *time.Location
	HasZone() bool
	// Fail reports a mistake at an attribute, or at the block if there is no such attribute.
	Fail(attribute, format string, args ...any)
	// Retire is Fail for a setting that earlier releases took, with a message that gives the edit. In a program that is deployed
	// already it returns, and Build must go on to declare the same types as before. No host of this release then runs the component.
	Retire(attribute, format string, args ...any)

	// Has reports whether the block sets an attribute. The methods below require that it does.
	Has(attribute string) bool
	// Constant reads an attribute that uses no variables, as type want.
	Constant(attribute string, want *Type) Value
	// Expr compiles an attribute over vars. Its type is want, or is inferred if want is nil.
	Expr(attribute string, want *Type, vars ...Var) *Expr
	// Lasting compiles an attribute again, as the type of the main port. It returns nil if that needs now, or more than vars.
	Lasting(attribute string, vars ...Var) *Expr
	// Reads lists the fields of a variable that an attribute uses, with "" for any other use of it.
	// bare is set if the attribute is nothing but that variable, or one field of it.
	Reads(attribute, variable string) (fields []string, bare bool)
	// Type reads an attribute that is a type.
	Type(attribute string) *Type
	// Entries returns the names in an attribute that is written as an object, in their order.
	Entries(attribute string) []string
	// File returns the file that an attribute names. It travels with the program.
	File(attribute string) []byte

	// From connects the component to those in its "from" attribute, and returns their type.
	From() *Type
	// Link is From for any attribute. Inputs are numbered in the order of these calls.
	Link(attribute string) Links
	// Declared returns the type in the block's "type" attribute, or nil. Whatever the kind emits
	// on its main port is converted to it, so a kind need only ask in order to infer better.
	Declared() *Type
	// Port adds a port and returns its number, counting from 0. The main port's name is "".
	Port(name string, t *Type) int
	// Needs adds to the capabilities that a host must offer to run the component.
	Needs(capabilities ...string)

	// State gives the type of what the component stores. A deploy keeps saved state and timers
	// while the Key and every layout string stay the same, and the type does or is converted.
	State(t *Type, layout ...string)
	// Memo is State for a Waker that once had none. The timers that it saved then stay its own, so t must never change.
	Memo(t *Type)
	// Key compiles the optional "key" attribute over vars, into a string to store state under.
	// Without the attribute the string is always "".
	Key(vars ...Var) *Expr
	// Present says how the state tells what the main port stands at. It is called on the hosts of new readers, which must
	// have the kind unless it is StateIsPresent. That of a custom kind that uses Latest is ignored.
	Present(present PresentFunc)
	// Latest says that the component remembers the latest value on these links, in a slot of this
	// name. After an edit it is given their present values, and what it emits meanwhile may be dropped.
	// A state that is a record of one list for each slot is carried through an edit slot by slot.
	Latest(links Links, slot string)
	// Passes says that, once its timers have run out, the last value that it emitted is the last that it read.
	Passes()

	// Input makes the component one that clients send values of type t to.
	Input(t *Type)
	// Output makes the component one that clients receive values of type t from.
	Output(t *Type)
	// Source makes the component a source whose readings have type t.
	Source(source Source, t *Type)
	// Effect makes the component an effect.
	Effect(effect Effect, spec EffectSpec)
	// Retain bounds the unacknowledged values in an outbox by number or age. Zero is no bound.
	Retain(count uint64, age time.Duration)
}

// Links are the connections that one attribute names. They have one type.
type Links struct {
	Type         *Type
	First, Count int
}

// Has reports whether a Processor's input is one of these.
func (l Links) Has(input int) bool { return l.First <= input && input < l.First+l.Count }

// EffectSpec describes an effect's outbox and inbox.
type EffectSpec struct {
	// Actions is the type of what the Processor hands to the effect.
	Actions *Type
	// Results is the type of what Act returns, or nil if it returns nothing.
	Results *Type
	// Repeatable says that acting twice on one value is safe, so one in doubt is tried again.
	Repeatable bool
}

// Required reads a constant attribute as a Go value. CodecOf says which Go types are possible.
func Required[T any](b Builder, attribute string) T {
	codec := codecFor[T](b)
	return codec.Decode(b.Constant(attribute, codec.Type()))
}

// Optional is Required for an attribute that may be left out.
func Optional[T any](b Builder, attribute string, fallback T) T {
	if !b.Has(attribute) {
		return fallback
	}
	return Required[T](b, attribute)
}

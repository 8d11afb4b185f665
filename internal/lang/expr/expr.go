// Package expr checks the types of HCL expressions and compiles them for the machine of package vm.
//
// HCL's own evaluator is dynamically typed, so only its parser is used. Every mistake that types
// can show is found by Compile. What is left for Eval is arithmetic that does not fit, a missing
// item, text that does not parse, and too much work.
//
// An Expr is safe for concurrent use, and an Evaluator is not. The caller gives arguments of the types that it
// compiled for.
package expr

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

// The work that one evaluation may do, in steps of a few nanoseconds each. The limit grows with
// the arguments, so a large value can be walked, but not once for each of its items. Matching
// patterns is apart from that, and counts only toward the limit of a whole call.
const (
	maxSteps     = 50_000_000
	baseSteps    = 2_000_000
	stepsPerByte = 8
)

// maxSlots bounds the variables in scope at once: a kind's own and those of nested loops.
const maxSlots = 16

// Var names a variable that an expression may use.
type Var struct {
	Name string
	Type *value.Type
}

// Expr is a compiled expression. It is safe for concurrent use.
type Expr struct {
	root  code
	label string
	of    *value.Type
	// vars counts its variables.
	vars int
	// alone is its code when it is not part of a Routine's. It is assembled on first use.
	alone atomic.Pointer[standalone]
}

// standalone has its variables in its first registers.
type standalone struct {
	*vm.Program
	result vm.Place
}

// must returns v, or fails the evaluation with err.
func must[T any](v T, err error) T {
	if err != nil {
		vm.Fail(err)
	}
	return v
}

// Evaluator computes expressions, one at a time.
type Evaluator vm.Machine

// Spend pays for work before it is done, in steps of a few nanoseconds. After an error it must not be done.
func (ev *Evaluator) Spend(steps int64) error { return (*vm.Machine)(ev).Spend(steps) }

// Forget lets go of the values that the Evaluator has seen.
func (ev *Evaluator) Forget() { (*vm.Machine)(ev).Forget() }

var evaluators = sync.Pool{New: func() any { return new(Evaluator) }}

// Type returns the type of the expression's results.
func (e *Expr) Type() *value.Type { return e.of }

// Eval computes the expression. The arguments are its variables, in the order they were declared.
func (e *Expr) Eval(now time.Time, args ...value.Value) (value.Value, error) {
	return Moment{Now: now}.Eval(e, args...)
}

// Moment is what an expression sees besides its arguments.
type Moment struct {
	Now time.Time
	// Variables and Arena are those of vm.Machine.
	Variables value.Value
	Arena     *value.Arena
}

// Eval is Expr.Eval for an expression that may read the program's variables.
func (m Moment) Eval(e *Expr, args ...value.Value) (value.Value, error) {
	evaluator := evaluators.Get().(*Evaluator)
	evaluator.Now, evaluator.Variables, evaluator.Arena, evaluator.Spent = m.Now.UnixNano(), m.Variables, m.Arena, 0
	result, err := evaluator.Eval(e, args...)
	evaluator.Forget()
	evaluator.Variables, evaluator.Arena = value.Value{}, nil
	evaluators.Put(evaluator)
	return result, err
}

func (e *Expr) assembled() *standalone {
	alone := e.alone.Load()
	if alone == nil {
		var c Coder
		for i := range e.vars {
			c.slots[i] = c.Variable()
		}
		result := e.root(&c)
		alone = &standalone{c.Finish(), result}
		e.alone.Store(alone)
	}
	return alone
}

// Eval is Expr.Eval in the Evaluator's memory, and at its time.
func (ev *Evaluator) Eval(e *Expr, args ...value.Value) (result value.Value, err error) {
	m, alone, finished := (*vm.Machine)(ev), e.assembled(), false
	m.Start(alone.Program)
	m.Limit(e.label, stepsFor(m, args))
	for i := range min(e.vars, len(args)) {
		m.Values[i] = args[i]
	}
	defer func() {
		if !finished {
			result, err = value.Value{}, m.Explain(recover())
		}
	}()
	m.Run(0)
	// Size overestimates small numbers fourfold; the exact limit applies when a value is saved.
	if result = m.Get(&alone.result, m.Arena); result.Size() > 4*shape.MaxValueBytes {
		vm.Failf("the result is larger than the limit of %d MiB", shape.MaxValueBytes>>20)
	}
	finished = true
	return result, nil
}

func stepsFor(m *vm.Machine, args []value.Value) int64 {
	steps := baseSteps + stepsPerByte*int64(m.Variables.Size())
	for _, arg := range args {
		steps += stepsPerByte * int64(arg.Size())
	}
	return min(steps, maxSteps)
}

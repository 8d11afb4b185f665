// Package expr checks the types of HCL expressions and compiles them to closures.
//
// HCL's own evaluator is dynamically typed, so only its parser is used. Every mistake that types
// can show is found by Compile. What is left for Eval is arithmetic that does not fit, a missing
// item, text that does not parse, and too much work.
package expr

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// The work that one evaluation may do, in steps of a few nanoseconds each. The limit grows with
// the arguments, so a large value can be walked, but not once for each of its items. Matching
// patterns is apart from that, and counts only toward maxSpent.
const (
	maxSpent     = 1_000_000_000
	maxSteps     = 50_000_000
	baseSteps    = 2_000_000
	stepsPerByte = 8
	bytesPerStep = 8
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
	root  operand
	label string
	of    *value.Type
}

// code computes one part of an expression. It reports an error by panicking with a failure,
// which keeps error checks out of every operator.
type code func(*frame) value.Value

type failure struct{ error }

func fail(format string, args ...any) { panic(failure{fmt.Errorf(format, args...)}) }

// must returns v, or fails the evaluation with err.
func must[T any](v T, err error) T {
	if err != nil {
		panic(failure{err})
	}
	return v
}

// Evaluator computes expressions, one at a time.
type Evaluator struct {
	// Now is the variable now, in Unix nanoseconds.
	Now int64
	// Arena, unless it is nil, holds the records that expressions make.
	Arena *value.Arena
	// Spent counts the steps of all its work, which fails once that passes Allowance. Zero allows the most.
	Spent, Allowance int64

	steps int64
	slots [maxSlots]value.Value
}

// frame is an Evaluator as the code of an expression sees it.
type frame Evaluator

var evaluators = sync.Pool{New: func() any { return new(Evaluator) }}

func (f *frame) spend(steps int) {
	if f.steps -= int64(steps); f.steps < 0 {
		panic(failure{errTooMuch})
	}
	f.labour(int64(steps))
}

// labour is spend for work that does not count toward the limit of one evaluation.
func (f *frame) labour(steps int64) {
	if err := (*Evaluator)(f).Spend(steps); err != nil {
		panic(failure{err})
	}
}

var errTooMuch = errors.New("too much work for one value")

// Spend pays for work before it is done. After an error it must not be.
func (ev *Evaluator) Spend(steps int64) error {
	if ev.Spent += steps; ev.Spent > cmp.Or(ev.Allowance, maxSpent) {
		return errTooMuch
	}
	return nil
}

// walk pays for visiting every part of v, and returns it.
func (f *frame) walk(v value.Value) value.Value {
	f.spend(v.Size() / 2)
	return v
}

// scan pays for copying or searching the top level of v, and returns it.
func (f *frame) scan(v value.Value) value.Value {
	f.spend(len(v.Items()) + len(v.Text())/bytesPerStep)
	return v
}

// Type returns the type of the expression's results.
func (e *Expr) Type() *value.Type { return e.of }

// Eval computes the expression. The arguments are its variables, in the order they were declared.
func (e *Expr) Eval(now time.Time, args ...value.Value) (value.Value, error) {
	evaluator := evaluators.Get().(*Evaluator)
	evaluator.Now, evaluator.Spent = now.UnixNano(), 0
	result, err := evaluator.Eval(e, args...)
	evaluator.Forget()
	evaluators.Put(evaluator)
	return result, err
}

// Eval is Expr.Eval in the Evaluator's memory, and at its time.
func (ev *Evaluator) Eval(e *Expr, args ...value.Value) (result value.Value, err error) {
	f, steps := (*frame)(ev), int64(baseSteps)
	for i, arg := range args {
		f.slots[i] = arg
		steps += stepsPerByte * int64(arg.Size())
	}
	f.steps = min(steps, maxSteps)
	finished := false
	defer func() {
		if !finished {
			err = e.explain(recover())
		}
	}()
	// Size overestimates small numbers fourfold; the exact limit applies when a value is saved.
	if result = e.root.get(f); result.Size() > 4*shape.MaxValueBytes {
		fail("the result is larger than the limit of %d MiB", shape.MaxValueBytes>>20)
	}
	finished = true
	return result, nil
}

// Forget lets go of the values that the Evaluator has seen.
func (ev *Evaluator) Forget() { clear(ev.slots[:]) }

func (e *Expr) explain(caught any) error {
	failed, ok := caught.(failure)
	switch {
	case !ok:
		panic(caught)
	case e.label == "":
		return failed.error
	}
	return fmt.Errorf("%s: %w", e.label, failed.error)
}

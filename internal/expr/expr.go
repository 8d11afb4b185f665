// Package expr checks the types of HCL expressions and compiles them to closures.
//
// HCL's own evaluator is dynamically typed, so only its parser is used. Every mistake that types
// can show is found by Compile. What is left for Eval is arithmetic that does not fit, a missing
// item, text that does not parse, and too much work.
package expr

import (
	"fmt"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/shape"
	"github.com/hearthnet/bodyline/internal/value"
)

// The work that one evaluation may do, in steps of a few nanoseconds each. The allowance grows
// with the arguments, so a large value can be walked, but not once for each of its items. It stops
// short of what would make a host look lost.
const (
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
	label string
	of    *value.Type
	run   code
	slots int
	fixed bool // run needs no frame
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

// frame is the memory of one evaluation.
type frame struct {
	slots [maxSlots]value.Value
	now   int64
	steps int64
}

var frames = sync.Pool{New: func() any { return new(frame) }}

func (f *frame) spend(steps int) {
	if f.steps -= int64(steps); f.steps < 0 {
		fail("too much work for one value")
	}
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
func (e *Expr) Eval(now time.Time, args ...value.Value) (result value.Value, err error) {
	if e.fixed {
		return e.run(nil), nil
	}
	f := frames.Get().(*frame)
	f.now, f.steps = now.UnixNano(), baseSteps
	for i, arg := range args {
		f.slots[i] = arg
		f.steps = min(f.steps+stepsPerByte*int64(arg.Size()), maxSteps)
	}
	defer func() {
		clear(f.slots[:max(e.slots, len(args))])
		frames.Put(f)
		if caught := recover(); caught != nil {
			err = e.explain(caught)
		}
	}()
	// Size overestimates small numbers fourfold; the exact limit applies when a value is saved.
	if result = e.run(f); result.Size() > 4*shape.MaxValueBytes {
		fail("the result is larger than the limit of %d MiB", shape.MaxValueBytes>>20)
	}
	return result, nil
}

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

package vm

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

const (
	// maxSpent is the most work that one call may do, in steps of a few nanoseconds each.
	maxSpent = 1_000_000_000
	// BytesPerStep can be copied or searched in one step.
	BytesPerStep = 8
	// Short texts are cut from blocks of textBytes.
	textBytes = 4 << 10
	// The price of an instruction includes a record of freeFields.
	freeFields = 8
	// jsonBytes is twice what can be saved.
	jsonBytes = 32 << 20
)

// Machine runs programs, one at a time. A program changes nothing outside it: whoever runs one
// answers its requests, and afterwards acts on its trail.
type Machine struct {
	// Now is the time, in Unix nanoseconds.
	Now int64
	// Variables is a record of the program's variables that the present component reads, or null.
	Variables value.Value
	// Arena, unless it is nil, holds the records that programs make.
	Arena *value.Arena
	// Spent counts the steps of all its work, which fails once that passes Allowance. Zero allows the most.
	Spent, Allowance int64
	// Made is about how many bytes of values that work has built. It stops once that passes Room, unless that is zero.
	Made, Room int64

	Registers
	// Trail lists the sites that the program has passed.
	Trail []int32

	program *Program
	// The present expression has so many steps left, and a label for its failures.
	steps int64
	label string
	args  []value.Value
	texts []byte
	// starts has where each part of the present row begins, and where the last ends.
	starts []int
}

// Start readies the machine for a program, which it can then run any number of times.
func (m *Machine) Start(p *Program) {
	if len(m.Words) < p.words {
		m.Words = make([]int64, 2*p.words)
	}
	if len(m.Values) < p.values {
		m.Values = make([]value.Value, 2*p.values)
	}
	m.program, m.Trail = p, m.Trail[:0]
	m.Limit("", math.MaxInt64)
}

// Limit begins an expression.
func (m *Machine) Limit(label string, steps int64) { m.label, m.steps = label, steps }

// Forget lets go of the values that the machine has seen.
func (m *Machine) Forget() {
	clear(m.Values)
	clear(m.args)
	m.program = nil
}

// failure is the panic that ends a program, which keeps error checks out of every operator.
type failure struct{ error }

// Fail ends the running program.
func Fail(err error) { panic(failure{err}) }

// Failf is Fail with a message.
func Failf(format string, args ...any) { Fail(fmt.Errorf(format, args...)) }

// Explain turns what was recovered from a run into its error. It passes other panics on.
func (m *Machine) Explain(caught any) error {
	failed, ok := caught.(failure)
	switch {
	case !ok:
		panic(caught)
	case m.label == "":
		return failed.error
	}
	return fmt.Errorf("%s: %w", m.label, failed.error)
}

var errTooMuch = errors.New("too much work for one value")

// Spend pays for work before it is done. After an error it must not be.
func (m *Machine) Spend(steps int64) error {
	if m.Spent += steps; m.Spent > m.Allowance && (m.Allowance > 0 || m.Spent > maxSpent) {
		return errTooMuch
	}
	return nil
}

// Pay is Spend within an expression, whose own limit applies too.
func (m *Machine) Pay(steps int) {
	if m.steps -= int64(steps); m.Spend(int64(steps)) != nil || m.steps < 0 {
		Fail(errTooMuch)
	}
}

// Walk pays for visiting every part of v, and returns it.
func (m *Machine) Walk(v value.Value) value.Value {
	m.Pay(v.Size() / 2)
	return v
}

// Scan pays for copying or searching the top level of v, and returns it.
func (m *Machine) Scan(v value.Value) value.Value {
	m.Pay(len(v.Items()) + len(v.Text())/BytesPerStep)
	return v
}

// Text returns the string that write appends. Its memory is never used again, so it may be kept.
func (m *Machine) Text(write func([]byte) []byte) value.Value {
	if cap(m.texts) < textBytes/16 {
		m.texts = make([]byte, 0, textBytes)
	}
	text := write(m.texts)
	if len(text) <= cap(m.texts) {
		m.texts = m.texts[len(text):len(text)]
	} else if len(text) < textBytes {
		m.texts = nil // or all texts like this one would miss it too
	}
	return value.String(wire.View(text))
}

// JSON pays for a value's JSON form, and returns it. The names of fields can make that far longer than the value.
func (m *Machine) JSON(t *value.Type, v value.Value) value.Value {
	m.Walk(v)
	steps := min(m.steps, cmp.Or(m.Allowance, maxSpent)-m.Spent, jsonBytes/BytesPerStep)
	return m.Text(func(text []byte) []byte {
		text, whole := t.AppendJSONWithin(text, v, int(steps)*BytesPerStep)
		if m.Pay((len(text) + BytesPerStep - 1) / BytesPerStep); !whole {
			Fail(value.ErrLongJSON)
		}
		return text
	})
}

// Format is JSON for value.Type.Format.
func (m *Machine) Format(t *value.Type, v value.Value) value.Value {
	if len(v.Items()) > 0 {
		return m.JSON(t, v)
	}
	return value.String(t.Format(m.Walk(v)))
}

// Enter runs a block of the present program, and returns its result.
func (m *Machine) Enter(b *Block) value.Value {
	m.Run(b.start)
	return m.build(&b.result)
}

// build is Get, and pays for a wide record before it is made.
func (m *Machine) build(p *Place) value.Value {
	if p.form == spread && p.reg > freeFields {
		m.Pay(int(p.reg - freeFields))
	}
	if m.Room > 0 && p.form == spread {
		m.Make(int64(p.reg) * ItemBytes)
	}
	return m.Get(p, m.Arena)
}

// PassedTwo reports whether the trail has more than one site of any of these groups.
func (m *Machine) PassedTwo(groups [][]int32) bool {
	for _, sites := range groups {
		passed := 0
		for _, site := range sites {
			if slices.Contains(m.Trail, site) {
				passed++
			}
		}
		if passed > 1 {
			return true
		}
	}
	return false
}

// Done is the request of a program that has ended.
const Done = -1

// Run goes on from an instruction, at first 0, until the program ends or has a request.
func (m *Machine) Run(pc int) (next, request int) {
	code, w := m.program.code, m.Words
	for {
		in := &code[pc]
		pc++
		switch in.op {
		case opRequest:
			return pc, int(in.a)
		case opMark:
			m.Trail = append(m.Trail, in.a)
		case opJump:
			pc = int(in.to)
		case opJumpIf:
			if w[in.a] == int64(in.b) {
				pc = int(in.to)
			}
		case opWord:
			w[in.to] = int64(in.a)<<32 | int64(uint32(in.b))
		case opMove:
			w[in.to] = w[in.a]
		case opNow:
			w[in.to] = m.Now
		case opNot:
			w[in.to] = w[in.a] ^ 1

		case opAdd:
			w[in.to] = Add(w[in.a], w[in.b])
		case opAddK:
			w[in.to] = Add(w[in.a], int64(in.b))
		case opSubtract:
			w[in.to] = Subtract(w[in.a], w[in.b])
		case opSubtractK:
			w[in.to] = Subtract(w[in.a], int64(in.b))
		case opMultiply:
			w[in.to] = Multiply(w[in.a], w[in.b])
		case opMultiplyK:
			if a := w[in.a]; a == int64(int32(a)) {
				w[in.to] = a * int64(in.b)
			} else {
				w[in.to] = Multiply(a, int64(in.b))
			}
		case opModulo:
			w[in.to] = w[in.a] % Divisor(w[in.b])
		case opModuloK:
			w[in.to] = w[in.a] % Divisor(int64(in.b))
		case opCompare:
			w[in.to] = in.order.test(w[in.a], w[in.b])
		case opCompareK:
			w[in.to] = in.order.test(w[in.a], int64(in.b))

		case opFloat:
			w[in.to] = finite(float64(w[in.a]))
		case opAddFloats:
			w[in.to] = finite(float(w[in.a]) + float(w[in.b]))
		case opSubtractFloats:
			w[in.to] = finite(float(w[in.a]) - float(w[in.b]))
		case opMultiplyFloats:
			w[in.to] = finite(float(w[in.a]) * float(w[in.b]))
		case opDivideFloats:
			w[in.to] = finite(float(w[in.a]) / Divisor(float(w[in.b])))
		case opCompareFloats:
			w[in.to] = in.order.test(ordered(w[in.a]), ordered(w[in.b]))

		case opUnbox:
			w[in.to] = m.Values[in.a].Int()
		case opFieldWord:
			w[in.to] = m.Values[in.a].Index(int(in.b)).Int()
		case opField:
			m.Values[in.to] = m.Values[in.a].Index(int(in.b))
		case opCopy:
			m.Values[in.to] = m.Values[in.a]
		case opBox:
			m.Values[in.to] = m.build(&m.program.places[in.a])
		case opIsNull:
			w[in.to] = flag(m.Values[in.a].IsNull())
		case opSameText:
			w[in.to] = flag(m.sameText(m.Values[in.a].Text(), m.Values[in.b].Text())) ^ int64(in.order)
		case opSameTextK:
			w[in.to] = flag(m.sameText(m.Values[in.a].Text(), m.program.places[in.b].value.Text())) ^ int64(in.order)
		case opWithin:
			if m.Values[in.a].Size() > int(in.b)+1 {
				Failf("longer than the limit of %d bytes", in.b)
			}
		case opCall:
			m.Values[in.to] = m.call(&m.program.calls[in.a])
		case opCallWord:
			w[in.to] = m.call(&m.program.calls[in.a]).Int()
		}
	}
}

func (m *Machine) call(c *call) value.Value {
	if len(m.args) < len(c.args) {
		m.args = make([]value.Value, 2*len(c.args))
	}
	args := m.args[:len(c.args)]
	for i := range args {
		args[i] = m.build(&c.args[i])
	}
	if m.Room > 0 {
		return m.callWithin(c.function, args)
	}
	return c.function(m, args)
}

func (m *Machine) sameText(a, b string) bool {
	if len(a) == len(b) && len(a) >= 8*BytesPerStep {
		m.Pay(len(a) / BytesPerStep)
	}
	return a == b
}

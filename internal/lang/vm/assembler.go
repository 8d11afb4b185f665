package vm

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/prefetch"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// Op is an operation. One whose name ends in K follows the same one for two registers, and has a constant in b.
type Op uint8

// The operations on two words, for Assembler.Compute.
const (
	opAdd Op = iota
	opAddK
	opSubtract
	opSubtractK
	opMultiply
	opMultiplyK
	opModulo
	opModuloK
	opCompare
	opCompareK
	opAddFloats
	opSubtractFloats
	opMultiplyFloats
	opDivideFloats
	opCompareFloats

	opRequest
	opMark
	opJump
	opJumpIf
	opWord
	opMove
	opNow
	opNot
	opFloat
	opUnbox
	opFieldWord
	opField
	opCopy
	opBox
	opIsNull
	opSameText
	opSameTextK
	opWithin
	opCall
	opCallWord

	Sum, Difference, Product, Remainder                    = opAdd, opSubtract, opMultiply, opModulo
	FloatSum, FloatDifference, FloatProduct, FloatQuotient = opAddFloats, opSubtractFloats, opMultiplyFloats, opDivideFloats
)

type instruction struct {
	op       Op
	order    Order
	to, a, b int32
}

// Function is Go code that a program calls. It must not keep args, or use them after Machine.Enter.
type Function func(m *Machine, args []value.Value) value.Value

type call struct {
	function Function
	args     []Place
}

// Program is code for a Machine. It never changes, so machines may share it.
type Program struct {
	code          []instruction
	places        []Place
	calls         []call
	words, values int
}

// ListNeeds adds the memory that a run is likely to read.
func (p *Program) ListNeeds(l *prefetch.List) {
	prefetch.Add(l, p)
	prefetch.AddSlice(l, p.code)
	prefetch.AddSlice(l, p.places)
	prefetch.AddSlice(l, p.calls)
}

// Length is about how many steps one run takes, besides those that it pays for.
func (p *Program) Length() int { return len(p.code) }

// Idle reports whether all that the program does is to pass its one site.
func (p *Program) Idle() bool { return len(p.code) == 2 && p.code[0].op == opMark }

// Block is code that a Function can enter any number of times.
type Block struct {
	start  int
	result Place
	// Length counts its instructions.
	Length int
}

// Assembler writes a Program. No register is used twice, so whatever a run has computed is still
// there at its end. The zero Assembler is ready.
type Assembler struct {
	program Program
	// site is the number, plus one, of the present branch, if it has one.
	site, sites int
	// bounded holds the registers whose size every run that comes here has had checked.
	bounded []int32
}

// Finish returns the program.
func (a *Assembler) Finish() *Program {
	a.Request(Done)
	p := a.program
	p.code, p.places, p.calls = slices.Clone(p.code), slices.Clone(p.places), slices.Clone(p.calls)
	return &p
}

func (a *Assembler) emit(op Op, to, x, y int32) int {
	a.program.code = append(a.program.code, instruction{op: op, to: to, a: x, b: y})
	return len(a.program.code) - 1
}

// land has a jump come here.
func (a *Assembler) land(jump int) { a.program.code[jump].to = int32(len(a.program.code)) }

func (a *Assembler) newWord(kind value.Kind) Place {
	a.program.words++
	return Place{form: word, kind: kind, reg: int32(a.program.words - 1)}
}

// Variable returns a new register, for any Value.
func (a *Assembler) Variable() Place {
	a.program.values++
	return Place{form: boxed, reg: int32(a.program.values - 1)}
}

// Allocate returns new registers for a value of type t.
func (a *Assembler) Allocate(t *value.Type) Place {
	switch {
	case isWord(t.Kind()):
		return a.newWord(t.Kind())
	case !isSpread(t):
		return a.Variable()
	}
	fields := make([]Place, len(t.Fields()))
	for i, field := range t.Fields() {
		fields[i] = a.Allocate(field.Type)
	}
	return Record(fields...)
}

func (a *Assembler) keep(p Place) int32 {
	a.program.places = append(a.program.places, p)
	return int32(len(a.program.places) - 1)
}

func (a *Assembler) into(to Place, op Op, x, y int32) Place {
	a.emit(op, to.reg, x, y)
	return to
}

// word returns a register with the word that p holds.
func (a *Assembler) word(p Place) int32 {
	if p.form != word {
		p = a.Assign(a.newWord(value.KindInt), p, nil)
	}
	return p.reg
}

// boxed returns a register with the Value that p holds.
func (a *Assembler) boxed(p Place) int32 {
	if p.form != boxed {
		p = a.Assign(a.Variable(), p, nil)
	}
	return p.reg
}

// Assign copies a value of type t to registers from Allocate, and returns those.
func (a *Assembler) Assign(to, from Place, t *value.Type) Place {
	switch {
	case to.form == spread:
		for i, field := range t.Fields() {
			a.Assign(to.fields[i], a.Field(from, t, i), field.Type)
		}
		return to
	case to.form == boxed && from.form == boxed:
		return a.into(to, opCopy, from.reg, 0)
	case to.form == boxed:
		return a.into(to, opBox, a.keep(from), 0)
	case from.form == word:
		return a.into(to, opMove, from.reg, 0)
	case from.form == boxed:
		return a.into(to, opUnbox, from.reg, 0)
	}
	return a.into(to, opWord, int32(from.value.Int()>>32), int32(from.value.Int()))
}

// Field returns a field of a record of type t.
func (a *Assembler) Field(record Place, t *value.Type, i int) Place {
	switch kind := t.Fields()[i].Type.Kind(); {
	case record.form == spread:
		return record.fields[i]
	case record.form == constant && record.value.IsNull():
		return record // in a branch that cannot be reached
	case record.form == constant:
		return Constant(record.value.Index(i))
	case isWord(kind):
		return a.into(a.newWord(kind), opFieldWord, record.reg, int32(i))
	}
	return a.into(a.Variable(), opField, record.reg, int32(i))
}

// Layout puts a value of type t in registers, where it is not already, and lists them.
func (a *Assembler) Layout(p Place, t *value.Type) (l Layout) {
	switch {
	case isWord(t.Kind()):
		return Layout{{coding: codingOf(t), reg: a.word(p), of: t}}
	case !isSpread(t):
		return Layout{{coding: codingOf(t), reg: a.boxed(p), of: t}}
	}
	for i, field := range t.Fields() {
		l = append(l, a.Layout(a.Field(p, t, i), field.Type)...)
	}
	return slices.Clone(l)
}

// Compute applies an operation to two words, and gives one of type t.
func (a *Assembler) Compute(op Op, t *value.Type, x, y Place) Place {
	if k := y.value.Int(); op < opAddFloats && y.form == constant && k == int64(int32(k)) {
		return a.into(a.newWord(t.Kind()), op+1, a.word(x), int32(k))
	}
	return a.into(a.newWord(t.Kind()), op, a.word(x), a.word(y))
}

// Compare tests the order of two words of type t.
func (a *Assembler) Compare(order Order, t *value.Type, x, y Place) Place {
	op := opCompare
	if t.Kind() == value.KindFloat {
		op = opCompareFloats
	}
	return a.having(order, a.Compute(op, value.BoolType, x, y))
}

func (a *Assembler) having(order Order, result Place) Place {
	a.program.code[len(a.program.code)-1].order = order
	return result
}

// Equal tests whether two values of type t are the same, or else whether they differ.
func (a *Assembler) Equal(same bool, t *value.Type, x, y Place) Place {
	if x.form == constant {
		x, y = y, x
	}
	kind, differ := t.Kind(), Order(flag(!same))
	switch isText := kind == value.KindString || kind == value.KindEnum || kind == value.KindBytes; {
	case isWord(kind) && same:
		return a.Compare(Equal, t, x, y)
	case isWord(kind):
		return a.Compare(Less|Greater, t, x, y)
	case isText && y.form == constant:
		return a.having(differ, a.into(a.newWord(value.KindBool), opSameTextK, a.boxed(x), a.keep(y)))
	case isText:
		return a.having(differ, a.into(a.newWord(value.KindBool), opSameText, a.boxed(x), a.boxed(y)))
	case y.form == constant && y.value.IsNull() && same:
		return a.IsNull(x)
	case y.form == constant && y.value.IsNull():
		return a.Not(a.IsNull(x))
	}
	return a.Call(value.BoolType, func(m *Machine, args []value.Value) value.Value {
		m.Pay(min(args[0].Size(), args[1].Size()) / BytesPerStep)
		return value.Bool(args[0].Equal(args[1]) == same)
	}, x, y)
}

// IsNull tests an optional.
func (a *Assembler) IsNull(p Place) Place {
	if p.form != boxed {
		return Constant(value.Bool(p.form == constant && p.value.IsNull()))
	}
	return a.into(a.newWord(value.KindBool), opIsNull, p.reg, 0)
}

// Not negates a bool.
func (a *Assembler) Not(p Place) Place { return a.into(a.newWord(value.KindBool), opNot, a.word(p), 0) }

// Float converts an int.
func (a *Assembler) Float(p Place) Place {
	return a.into(a.newWord(value.KindFloat), opFloat, a.word(p), 0)
}

// Now reads Machine.Now.
func (a *Assembler) Now() Place { return a.into(a.newWord(value.KindTime), opNow, 0, 0) }

// Within fails the program if the size of a value that is not a record is over a limit.
func (a *Assembler) Within(p Place, bytes int) {
	if p.form != constant || p.value.Size() > bytes+1 {
		a.emit(opWithin, 0, a.boxed(p), int32(bytes))
	}
}

// Bound is Within for each part of a value. If it has more than maxLeaves, they share as many bytes as those would have.
func (a *Assembler) Bound(p Place, bytes int) {
	parts := p.Large(nil)
	for _, part := range parts {
		if len(parts) > maxLeaves {
			a.Within(part, bytes*maxLeaves/len(parts))
		} else if part.form != boxed || !slices.Contains(a.bounded, part.reg) {
			a.Within(part, bytes)
			if part.form == boxed {
				a.bounded = append(a.bounded, part.reg)
			}
		}
	}
}

// TrustTexts has Bound pass over the texts of a value whose binary form is known to be short. That says
// nothing of its other parts, since a record takes no bytes of its own.
func (a *Assembler) TrustTexts(l Layout) {
	for _, leaf := range l {
		if leaf.coding == asString || leaf.coding == asBytes {
			a.bounded = append(a.bounded, leaf.reg)
		}
	}
}

// Call has the program call a function that gives type t.
func (a *Assembler) Call(t *value.Type, function Function, args ...Place) Place {
	a.program.calls = append(a.program.calls, call{function, args})
	if index := int32(len(a.program.calls) - 1); isWord(t.Kind()) {
		return a.into(a.newWord(t.Kind()), opCallWord, index, 0)
	} else {
		return a.into(a.Variable(), opCall, index, 0)
	}
}

// If runs some code only if a bool is as wanted.
func (a *Assembler) If(test Place, wanted bool, then func()) {
	skip := a.emit(opJumpIf, 0, a.word(test), int32(flag(!wanted)))
	a.branch(then)
	a.land(skip)
}

// Choose runs one of two branches, which give type t.
func (a *Assembler) Choose(test Place, t *value.Type, yes, no func() Place) Place {
	result, over := a.Allocate(t), 0
	a.If(test, true, func() {
		a.Assign(result, yes(), t)
		over = a.emit(opJump, 0, 0, 0)
	})
	a.branch(func() { a.Assign(result, no(), t) })
	a.land(over)
	return result
}

func (a *Assembler) branch(code func()) {
	site, bounded := a.site, len(a.bounded)
	a.site = 0
	code()
	a.site, a.bounded = site, a.bounded[:bounded]
}

// Block assembles code that runs only when it is entered.
func (a *Assembler) Block(code func() Place) *Block {
	over := a.emit(opJump, 0, 0, 0)
	b := &Block{start: len(a.program.code)}
	b.result = code()
	b.Length = len(a.program.code) - b.start
	a.Request(Done)
	a.land(over)
	return b
}

// Request has Machine.Run return n here.
func (a *Assembler) Request(n int) { a.emit(opRequest, 0, int32(n), 0) }

// Site returns a number that is on the trail of every run that comes here and ends. They count from 0.
func (a *Assembler) Site() int {
	if a.site == 0 {
		a.sites++
		a.site = a.sites
		a.emit(opMark, 0, int32(a.site-1), 0)
	}
	return a.site - 1
}

// Package vm is the register machine on which expressions, and whole chains of components, run.
//
// Numbers, bools and times are in words, and everything else in Values. A record is usually in no
// register at all: it is a list of the places of its fields, known when the code is assembled. So
// passing one on, or changing one of its fields, moves nothing.
//
// A Machine runs one program at a time, and the program changes nothing outside it. Whoever runs one answers
// its requests, and acts on its trail afterwards.
package vm

import "github.com/hearthnet/bodyline/internal/lang/value"

// A record of more than maxLeaves parts stays one Value.
const maxLeaves = 64

type form uint8

const (
	constant form = iota
	word
	boxed
	spread
)

// Place says where a value is while a program runs. The zero Place is the constant null.
type Place struct {
	form form
	// kind is that of a word.
	kind value.Kind
	// reg is its register, or for a record how many fields it has, at all depths.
	reg    int32
	fields []Place
	value  value.Value
}

// Constant returns the place that always holds v.
func Constant(v value.Value) Place { return Place{value: v} }

// Record returns the place of a record with these fields.
func Record(fields ...Place) Place {
	record := Place{form: spread, fields: fields, reg: int32(len(fields))}
	for _, field := range fields {
		if field.form == spread {
			record.reg += field.reg
		}
	}
	return record
}

// Known returns what a constant place holds.
func (p Place) Known() (v value.Value, known bool) { return p.value, p.form == constant }

// Register returns the position in Registers.Values of a place from Assembler.Variable.
func (p *Place) Register() int32 { return p.reg }

// Large appends the parts of a place whose size is not fixed.
func (p Place) Large(parts []Place) []Place {
	if p.form == boxed || p.form == constant && !isWord(p.value.Kind()) {
		return append(parts, p)
	}
	for _, field := range p.fields {
		parts = field.Large(parts)
	}
	return parts
}

func isWord(k value.Kind) bool {
	return k == value.KindInt || k == value.KindFloat || k == value.KindBool || k == value.KindTime || k == value.KindDuration
}

// isSpread reports whether the values of a type have registers for each field.
func isSpread(t *value.Type) bool { return len(t.Fields()) > 0 && leaves(t, maxLeaves) <= maxLeaves }

// leaves counts the registers of a type, and gives up past most.
func leaves(t *value.Type, most int) (count int) {
	for _, field := range t.Fields() {
		if count += leaves(field.Type, most-count); count > most {
			break
		}
	}
	return max(count, 1)
}

// Registers is memory for places.
type Registers struct {
	Words  []int64
	Values []value.Value
}

// Get returns what a place holds. Records are made in the arena.
func (r *Registers) Get(p *Place, arena *value.Arena) value.Value {
	switch p.form {
	case word:
		return value.FromWord(p.kind, r.Words[p.reg])
	case boxed:
		return r.Values[p.reg]
	case spread:
		return arena.Record(len(p.fields), func(fields []value.Value) {
			for i := range fields {
				fields[i] = r.Get(&p.fields[i], arena)
			}
		})
	}
	return p.value
}

// Set puts v in a place that has registers of its own.
func (r *Registers) Set(p *Place, v value.Value) {
	switch p.form {
	case word:
		r.Words[p.reg] = v.Int()
	case boxed:
		r.Values[p.reg] = v
	case spread:
		for i, field := range v.Items() {
			r.Set(&p.fields[i], field)
		}
	}
}

// Key is Get for a text.
func (r *Registers) Key(p *Place) string {
	v := &p.value
	if p.form == boxed {
		v = &r.Values[p.reg]
	}
	return v.Text()
}

// SetBool is Set for a bool.
func (r *Registers) SetBool(p *Place, b bool) { r.Words[p.reg] = flag(b) }

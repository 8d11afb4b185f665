package wasm

import (
	"bytes"
	"fmt"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// wazero allocates whatever a module says that it holds, and compiles a function in memory that
// grows with its variables times its branches. So a module is weighed first.
const (
	maxFunctionBytes  = 512 << 10
	maxFunctionWeight = 2_000_000
	maxLocals         = 50_000
	maxEntries        = 1_000_000 // of all the module's lists together
	maxSignature      = 1000
	entryWeight       = 10
	// Nested blocks take time that grows with the square of their number.
	blockPairsPerWeight = 200
	// Loops take time that grows with the cube of their number.
	maxLoops, loopTriplesPerWeight = 2000, 4000
)

// The sections, and the instructions that join or leave blocks.
const (
	customSection, typeSection, importSection, functionSection = 0, 1, 2, 3
	globalSection, exportSection, elementSection               = 6, 7, 9
	codeSection, dataSection                                   = 10, 11

	opEnd, opBranch, opBranchIf, opBranchTable, opCall, opCallIndirect = 0x0b, 0x0c, 0x0d, 0x0e, 0x10, 0x11
)

// scale walks every length that a module states, as WebAssembly 2.0 lays them out.
type scale struct {
	in      wire.Reader
	unknown bool
	excess  error

	weight, entries int64
	// Each function has, besides its locals, the globals and at most the widest signature as variables.
	globals, widest int64
}

// weigh estimates the work of compiling a module, at about one for each byte of ordinary code.
func weigh(code []byte) (int64, error) {
	sections, found := bytes.CutPrefix(code, []byte(preamble))
	if !found {
		return 0, fmt.Errorf("%w: it does not start like one", errNotAModule)
	}
	s := &scale{weight: int64(len(code))}
	for module := wire.NewReader(sections); module.More(); {
		id := module.Uint()
		if s.in = wire.NewReader(module.Bytes()); module.Err() != nil {
			return 0, fmt.Errorf("%w: it is cut short", errNotAModule)
		}
		if s.section(id); s.excess != nil {
			return 0, s.excess
		} else if s.unknown || s.in.Err() != nil {
			return 0, fmt.Errorf("%w: section %d is malformed", errNotAModule, id)
		}
	}
	return s.weight + entryWeight*s.entries, nil
}

func (s *scale) limit(count, most int64, what string) {
	if count > most && s.excess == nil {
		s.excess = fmt.Errorf("the module is too much to compile: %s come to %d, and the limit is %d", what, count, most)
	}
}

// each reads a list, and returns its length.
func (s *scale) each(item func()) int64 {
	count := s.in.Count()
	s.entries += int64(count)
	s.limit(s.entries, maxEntries, "its functions, names and other entries")
	for i := 0; i < count && s.excess == nil && !s.unknown && s.in.Err() == nil; i++ {
		item()
	}
	return int64(count)
}

func (s *scale) number() { s.in.Uint() }
func (s *scale) text()   { s.in.Bytes() }

func (s *scale) skip(n int) {
	rest := s.in.Rest()
	s.unknown = s.unknown || len(rest) < n
	s.in = wire.NewReader(rest[min(n, len(rest)):])
}

func (s *scale) valueType() {
	const i32, v128 = 0x7f, 0x7b
	t := s.in.Uint()
	s.unknown = s.unknown || (t < v128 || t > i32) && t != funcref && t != externref
}

func (s *scale) section(id uint64) {
	switch id {
	case customSection:
		if string(s.in.Bytes()) == "name" {
			s.names()
		}
	case typeSection:
		s.each(s.signature)
	case importSection:
		s.each(func() { // Only functions are offered.
			s.text()
			s.text()
			s.unknown = s.in.Uint() != 0
			s.number()
		})
	case functionSection:
		s.each(s.number)
	case globalSection:
		s.globals += s.each(func() { s.valueType(); s.number(); s.constant() })
	case exportSection:
		s.each(func() { s.text(); s.number(); s.number() })
	case elementSection:
		s.each(s.element)
	case codeSection:
		s.each(func() { s.function(s.in.Bytes()) })
	case dataSection:
		s.each(func() { s.segmentPlace(s.in.Uint()); s.text() })
	}
}

func (s *scale) names() {
	const module, functions, locals = 0, 1, 2
	name := func() { s.number(); s.text() }
	for parts := s.in; parts.More() && s.in.Err() == nil; s.unknown = s.unknown || parts.Err() != nil || s.in.More() {
		id := parts.Uint()
		switch s.in = wire.NewReader(parts.Bytes()); id {
		case module:
			s.text()
		case functions:
			s.each(name)
		case locals:
			s.each(func() { s.number(); s.each(name) })
		default:
			s.in = wire.Reader{}
		}
	}
}

func (s *scale) signature() {
	const function = 0x60
	s.unknown = s.in.Uint() != function
	width := s.each(s.valueType) + s.each(s.valueType)
	s.limit(width, maxSignature, "the parameters and results of a function")
	s.widest = max(s.widest, width)
}

// constant reads an expression of one instruction.
func (s *scale) constant() {
	const f32, f64 = 0x43, 0x44
	op := s.in.Rest()
	switch s.skip(1); {
	case s.unknown:
	case op[0] == f32:
		s.skip(4)
	case op[0] == f64:
		s.skip(8)
	case op[0] == opVector:
		s.skip(1 + 16)
	default: // a number, perhaps signed and so too long for Uint
		s.skip(1 + len(s.in.Rest()) - len(skipContinued(s.in.Rest())))
	}
	s.unknown = s.in.Uint() != opEnd || s.unknown
}

func skipContinued(number []byte) []byte {
	for len(number) > 0 && number[0] >= 0x80 {
		number = number[1:]
	}
	return number
}

// The flags of a segment of data or elements.
const passive, indexed, ofExpressions = 1, 2, 4

func (s *scale) segmentPlace(flags uint64) {
	if flags&passive != 0 {
		return
	}
	if flags&indexed != 0 {
		s.number()
	}
	s.constant()
}

func (s *scale) element() {
	flags := s.in.Uint()
	if s.segmentPlace(flags); flags&(passive|indexed) != 0 {
		kind := s.in.Uint()
		s.unknown = s.unknown || kind != 0 && kind != funcref && kind != externref
	}
	if flags&ofExpressions != 0 {
		s.each(s.constant)
	} else {
		s.each(s.number)
	}
}

func (s *scale) function(body []byte) {
	s.limit(int64(len(body)), maxFunctionBytes, "the bytes of one function")
	outer, locals := s.in, int64(0)
	s.in = wire.NewReader(body)
	s.each(func() { locals += int64(s.in.Small()); s.valueType() })
	s.limit(locals, maxLocals, "the locals of one function")
	if s.in.Err() != nil || s.excess != nil {
		return
	}
	// Operands are not told from instructions, which can only make the counts too high.
	var blocks, branches, calls int64
	for code := s.in.Rest(); len(code) > 0; code = code[1:] {
		switch code[0] {
		case opEnd:
			blocks++
		case opBranch, opBranchIf:
			branches++
		case opBranchTable:
			targets := wire.NewReader(code[1:])
			branches += int64(targets.Count()) / 8 // each takes far less than a block
		case opCall, opCallIndirect:
			calls++
		}
	}
	shared := s.globals + s.widest
	weight := locals + s.globals + (blocks+branches)*(locals+shared) + calls*shared + blocks*blocks/blockPairsPerWeight
	s.limit(weight, maxFunctionWeight, "one function's variables times its branches")
	loops := countLoops(s.in.Rest())
	s.limit(loops, maxLoops, "the loops of one function")
	s.in, s.weight = outer, s.weight+weight+loops*loops*loops/loopTriplesPerWeight
}

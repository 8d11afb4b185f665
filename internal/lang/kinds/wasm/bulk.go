package wasm

import "github.com/hearthnet/bodyline/internal/core/wire"

// The instructions that start with opExtended or opVector go on with a number.
const opExtended, opVector = 0xfc, 0xfd

// Every module gains a last function that only looks at the clock. Loops in its place would take far too long to compile.
const checkType, checkBody = "\x60\x00\x00", "\x05\x00" + emptyLoop + "\x0b"

// withEntry adds to the end of a section's list, and returns the number of the new entry.
func withEntry(section []byte, entry string) (longer []byte, number int) {
	in := wire.NewReader(section)
	number = in.Count()
	return append(append(wire.AppendUints(nil, uint64(number+1)), in.Rest()...), entry...), number
}

// checkBulk calls the function numbered check before each instruction that fills or copies memory or a table. One
// can take a good part of a second, and neither a timeout nor the collector could stop a row of them.
func checkBulk(code []byte, check int) []byte {
	checked := make([]byte, 0, len(code))
	for len(code) > 0 {
		rest, bulk := skipInstruction(code)
		if bulk {
			checked = wire.AppendUints(checked, opCall, uint64(check))
		}
		checked, code = append(checked, code[:len(code)-len(rest)]...), rest
	}
	return checked
}

func countLoops(code []byte) (loops int64) {
	for ; len(code) > 0; code, _ = skipInstruction(code) {
		if code[0] == emptyLoop[0] {
			loops++
		}
	}
	return loops
}

// skipInstruction knows the operands of WebAssembly 2.0. What is malformed is left for wazero to refuse.
func skipInstruction(code []byte) (rest []byte, bulk bool) {
	op, rest := uint64(code[0]), code[1:]
	next := wire.NewReader(rest)
	numbers, bytes := 0, 0
	within := func(low, high uint64) bool { return low <= op && op <= high }
	switch {
	case op == opExtended:
		op = next.Uint()
		bulk = within(8, 17) && op != 9 && op != 13 && op != 16 // these drop a segment, or give a size
		if numbers = 1; within(8, 14) && op%2 == 0 {
			numbers = 3
		} else if within(8, 17) {
			numbers = 2
		}
	case op == opVector:
		op = next.Uint()
		if numbers = 1; op <= 11 || within(84, 93) { // loads and stores
			numbers = 3
		}
		if within(12, 13) { // a constant, or a shuffle
			bytes = 16
		} else if within(21, 34) || within(84, 91) { // a lane
			bytes = 1
		}
	case op == opBranchTable:
		numbers = 2 + next.Count()
	case op == 0x1c: // select, with types
		numbers = 1 + next.Count()
	case op == opCallIndirect || within(0x28, 0x3e): // loads and stores
		numbers = 2
	case within(0x02, 0x04) || op == opBranch || op == opBranchIf || op == opCall || within(0x20, 0x26) || within(0x3f, 0x42) || op == 0xd0 || op == 0xd2:
		numbers = 1
	case within(0x43, 0x44): // floats
		bytes = 4 << (op - 0x43)
	}
	for range numbers {
		rest = skipContinued(rest)
		rest = rest[min(1, len(rest)):]
	}
	return rest[min(bytes, len(rest)):], bulk
}

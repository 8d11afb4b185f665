package wasm

import (
	"fmt"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

const (
	// emptyLoop is "loop end".
	emptyLoop = "\x03\x40\x0b"
	// A function is brief if it has up to briefBytes of code, counting each call of another brief one as that one's.
	briefBytes = 4096
)

type function struct {
	body, code []byte
	// bytes is how much code it may run without a look at the clock, or 0 until that is known.
	bytes   int
	visited bool
	checks  bool
}

// boundCalls starts every function that is not brief with an empty loop. wazero looks for a timeout only
// at the top of a loop, and until it does, a guest that recurses also keeps the collector, and so the host, waiting.
func boundCalls(section []byte, imported int) ([]byte, error) {
	in := wire.NewReader(section)
	functions := make([]function, in.Count())
	for i := range functions {
		body := in.Bytes()
		locals := wire.NewReader(body)
		for range 2 * locals.Count() { // a number and a type
			locals.Uint()
		}
		functions[i] = function{body: body, code: locals.Rest()}
	}
	if in.Err() != nil || in.More() {
		return nil, fmt.Errorf("%w: its code is malformed", errNotAModule)
	}
	for i := range functions {
		unchecked(functions, i, imported, 0)
	}
	bounded := wire.AppendUints(make([]byte, 0, len(section)), uint64(len(functions)))
	for _, f := range functions {
		check := ""
		if f.checks {
			check = emptyLoop
		}
		locals, code := f.body[:len(f.body)-len(f.code)], checkBulk(f.code, imported+len(functions))
		bounded = append(wire.AppendUints(bounded, uint64(len(locals)+len(check)+len(code))), locals...)
		bounded = append(append(bounded, check...), code...)
	}
	return bounded, nil
}

// unchecked returns how much code a call of function i may run before a look at the clock.
// Operands are not told from instructions, which can only add checks.
func unchecked(functions []function, i, imported, depth int) int {
	f := &functions[i]
	if f.visited && f.bytes == 0 || depth > briefBytes {
		f.checks = true // it may call itself
	} else if !f.visited {
		f.visited = true
		bytes := 1 + len(f.code)
		for at := 0; at < len(f.code) && bytes <= briefBytes; at++ {
			operand := wire.NewReader(f.code[at+1:])
			if f.code[at] == opCallIndirect {
				bytes += briefBytes
			} else if callee := operand.Small() - imported; f.code[at] == opCall && callee >= 0 && callee < len(functions) {
				bytes += unchecked(functions, callee, imported, depth+1)
			}
		}
		f.bytes, f.checks = bytes, f.checks || bytes > briefBytes
	}
	if f.checks {
		return 0
	}
	return f.bytes
}

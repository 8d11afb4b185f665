package wasm

import (
	"bytes"
	"fmt"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

const (
	// emptyLoop is "loop end".
	emptyLoop = "\x03\x40\x0b"
	// A function of up to briefBytes that calls no other is soon over, or loops.
	briefBytes = 256
)

// boundCalls starts functions with an empty loop. wazero looks for a timeout only at the top of a
// loop, and until it does, a guest that recurses also keeps the collector, and so the host, waiting.
func boundCalls(section []byte) ([]byte, error) {
	in := wire.NewReader(section)
	count := in.Count()
	bounded := wire.AppendUints(make([]byte, 0, len(section)+count*len(emptyLoop)), uint64(count))
	for range count {
		body := in.Bytes()
		locals := wire.NewReader(body)
		for range 2 * locals.Count() { // a number and a type
			locals.Uint()
		}
		code, check := locals.Rest(), emptyLoop
		// Operands are not told from instructions, which can only add checks.
		if len(code) <= briefBytes && bytes.IndexByte(code, opCall) < 0 && bytes.IndexByte(code, opCallIndirect) < 0 {
			check = ""
		}
		bounded = append(wire.AppendUints(bounded, uint64(len(body)+len(check))), body[:len(body)-len(code)]...)
		bounded = append(append(bounded, check...), code...)
	}
	if in.Err() != nil || in.More() {
		return nil, fmt.Errorf("%w: its code is malformed", errNotAModule)
	}
	return bounded, nil
}

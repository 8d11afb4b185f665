package record

import (
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// widening is the types that values pass through.
type widening []*value.Type

func ParseWidening(types []string) (steps widening, err error) {
	steps = make(widening, len(types))
	for i := 0; i < len(types) && err == nil; i++ {
		steps[i], err = value.ParseType(types[i])
	}
	return steps, err
}

// Append appends a value in the last type. It may then be past the limits on a value, which a client can still
// read, and which fails a component. One that no message could carry is left empty.
func (steps widening) Append(dst, data []byte) []byte {
	for i := 1; i < len(steps); i++ {
		wider, err := steps[i].Widen(nil, steps[i-1], data, MaxEncodedBytes)
		if err != nil {
			return dst
		}
		data = wider
	}
	return append(dst, data...)
}

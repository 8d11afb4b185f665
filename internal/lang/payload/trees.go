package payload

import (
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

const (
	// Only payloads of up to sharedBytes are kept, since a tree can take twenty times the memory of its text.
	sharedBytes = 4 << 10
	// Trees forget all that they have once it is about mostTokens.
	mostTokens = 16 << 10
)

// Trees keeps what some payloads were parsed into, for the other inputs that read them. A nil one keeps nothing.
// See journal/house-shapes.md.
type Trees struct {
	// Arena is where the records that are read are made.
	Arena  *value.Arena
	byText map[string]node
	tokens node
}

// Memory returns the Arena, which is the heap for nil Trees.
func (ts *Trees) Memory() *value.Arena {
	if ts == nil {
		return nil
	}
	return ts.Arena
}

func (ts *Trees) of(data []byte) (node, error) {
	if ts == nil || len(data) > sharedBytes {
		return parse(data)
	}
	if n, known := ts.byText[string(data)]; known {
		return n, nil
	}
	// A text has fewer tokens than bytes, so its tree stays within this room.
	if need := len(data) + 1; cap(ts.tokens)-len(ts.tokens) < need {
		if ts.Reset(); cap(ts.tokens) < mostTokens {
			ts.tokens, ts.byText = make(node, 0, min(2*cap(ts.tokens), mostTokens)+need), map[string]node{}
		}
	}
	used := len(ts.tokens)
	n, err := parseInto(ts.tokens[used:], data)
	if err != nil {
		return nil, err
	}
	ts.tokens = append(ts.tokens, n...) // which is where they already are, unless they are bare text
	ts.byText[wire.View(data)] = ts.tokens[used:len(ts.tokens):len(ts.tokens)]
	return n, nil
}

// Reset forgets all the payloads.
func (ts *Trees) Reset() {
	if len(ts.tokens) > 0 {
		clear(ts.tokens)
		clear(ts.byText)
		ts.tokens = ts.tokens[:0]
	}
}

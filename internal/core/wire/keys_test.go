package wire

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// someFields are about as long as where a shortcut ends, and may be cut short.
func someFields(random *rand.Rand) (packed []byte) {
	for range 1 + random.IntN(3) {
		field := make([]byte, []int{0, 1, 3, 4, 7, 8, 9, 126, 127, 128, 129}[random.IntN(11)])
		for i := range field {
			field[i] = byte(random.Uint32())
		}
		packed = AppendBytes(packed, field)
	}
	return packed[:max(1, len(packed)-random.IntN(2)*random.IntN(12))]
}

func TestShortcutsReadAsAReaderDoes(t *testing.T) {
	random, pairs := rand.New(rand.NewPCG(1, 2)), 0
	for range 20_000 {
		packed := someFields(random)
		r := NewReader(packed)
		key := r.Bytes()
		if field, rest := Cut(packed); !bytes.Equal(field, key) || !bytes.Equal(rest, r.Rest()) {
			t.Fatalf("%x is cut into %x and %x", packed, field, rest)
		}
		value := r.Bytes()
		if word, middle, end := FirstPair(packed); end > 0 {
			if pairs++; r.Err() != nil || word != KeyWord(View(key)) || middle != len(key)+2 || !bytes.Equal(packed[middle:end], value) {
				t.Fatalf("%x has the word %x, and a value from %d to %d", packed, word, middle, end)
			}
		}
	}
	if pairs < 1000 {
		t.Errorf("only %d pairs took the shortcut", pairs)
	}
}

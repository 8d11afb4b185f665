package value

import (
	"errors"
	"testing"
)

// See journal/bugs/lost-run-counts-as-one.md.
func TestAValueThatWasGivenUpIsMissingAndNotMalformed(t *testing.T) {
	for data, want := range map[string]error{"": ErrMissing, "\x05ab": ErrMalformed} {
		_, decoding := StringType.Decode([]byte(data))
		_, printing := StringType.ToJSON(nil, []byte(data))
		if !errors.Is(decoding, want) || !errors.Is(printing, want) {
			t.Errorf("%q gives %v and %v, not %v", data, decoding, printing, want)
		}
	}
}

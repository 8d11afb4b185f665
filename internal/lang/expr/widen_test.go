package expr

import (
	"bytes"
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

// Waiting values are widened in their binary form, and must come out as Convert has them.
func TestWideningGivesWhatConvertDoes(t *testing.T) {
	for _, c := range []struct{ from, to, text string }{
		{"list(int)", "list(optional(float))", "[1,-2]"},
		{`map(enum("b", "c"))`, `map(enum("a", "b", "c"))`, `{"x":"b","y":"c"}`},
		{`list(optional(enum("a")))`, "list(optional(string))", `["a",null]`},
		{"list(null)", "list(optional(int))", "[null]"},
		{"list({})", "list({ a = optional(int) })", "[{},{}]"},
		{"list({})", "optional(list({}))", "[{},{}]"},
		{"{}", "map(int)", "{}"},
		{"{ b = int, d = { e = time } }", "{ a = null, b = float, c = optional(bytes), d = map(time), z = optional(bool) }", `{"b":3,"d":{"e":"2026-01-01T00:00:00Z"}}`},
	} {
		from, to := must(value.ParseType(c.from)), must(value.ParseType(c.to))
		v := must(from.ParseJSON([]byte(c.text)))
		got, err := to.Widen(nil, from, from.Append(nil, v), 100)
		if want := to.Append(nil, must(Convert(from, to)).Apply(v)); err != nil || !bytes.Equal(got, want) ||
			int64(len(got)) > to.MostWidened(from, int64(len(from.Append(nil, v)))) {
			t.Errorf("%s as %s: %x and %v, not %x", c.text, c.to, got, err, want)
		}
	}
}

package expr

import (
	"math/big"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

func TestFixedAndRoundAgreeWithDecimalArithmetic(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		digits, places := rapid.Int64Range(-1e12, 1e12).Draw(t, "digits"), rapid.IntRange(0, 8).Draw(t, "places")
		text := strconv.FormatInt(5*digits, 10) + "e-" + strconv.Itoa(places+rapid.IntRange(0, 3).Draw(t, "more"))
		exact, _ := new(big.Rat).SetString(text)
		want := exact.FloatString(places)
		if strings.Trim(want, "-0.") == "" {
			want = strings.TrimPrefix(want, "-")
		}
		f := must(strconv.ParseFloat(text, 64))
		got := fixed(value.Float(f), value.Int(int64(places))).Text()
		if rounded := roundTo(f, int64(places)); got != want || rounded != must(strconv.ParseFloat(want, 64)) {
			t.Fatalf("%s to %d places: %s and %v, want %s", text, places, got, rounded, want)
		}
	})
}

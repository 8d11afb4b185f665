package value_test

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

func TestAnIntMayBeSpeltAsAnyWholeNumber(t *testing.T) {
	for text, want := range map[string]string{
		"1e3": "1000", "1E+3": "1000", "-2.10e1": "-21", "1200e-2": "12", "-0.0": "0", "0e99999999999": "0", "0.001e3": "1",
		"9.223372036854775807e18": "9223372036854775807", "-9.223372036854775808e18": "-9223372036854775808",
		"9.223372036854775808e18": "does not fit", "1e99999999999": "does not fit",
		"15e-1": "expected int", "1e-99999999999": "expected int", "1.00000000000000000001": "expected int",
	} {
		v, err := value.IntType.ParseJSON([]byte(text))
		if err == nil && value.IntType.Format(v) != want || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %d, %v; want %s", text, v.Int(), err, want)
		}
	}
	for _, text := range []string{".", "e3", "1e", "1e3e3", "--0.0", "1.-0", "1x1.0", "1_0.0", "0x1.0", "ten"} {
		if n, err := value.ParseWhole(text); err == nil {
			t.Errorf("%q was read as %d", text, n)
		}
	}
}

func TestZeroHasNoSign(t *testing.T) {
	sent, _ := value.FloatType.FromJSON(nil, []byte("-0.0"))
	stored, _ := value.FloatType.ToJSON(nil, binary.LittleEndian.AppendUint64(nil, 1<<63))
	if binary.LittleEndian.Uint64(sent) != 0 || string(stored) != "0" {
		t.Errorf("-0.0 is saved as %x, and a stored one is printed as %s", sent, stored)
	}
}

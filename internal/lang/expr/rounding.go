package expr

import (
	"math"
	"strconv"
	"strings"

	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

// roundTo rounds a number as it is printed, with halves away from zero. The float nearest to
// 1.005 is a little under it, but whoever reads 1.005 expects 1.01.
func roundTo(f float64, places int64) float64 {
	if 0 <= places && places <= 15 {
		scale := math.Pow10(int(places))
		// Well away from a half, the error of the product cannot change the result.
		if scaled := float64(f * scale); math.Abs(scaled) < 1e9 && math.Abs(scaled-math.Round(scaled)) < 0.499 {
			return math.Round(scaled) / scale
		}
	}
	last := int(min(max(-places, -400), 400)) // the power of ten of the last digit that stays
	mantissa, exponent, _ := strings.Cut(strconv.FormatFloat(math.Abs(f), 'e', -1, 64), "e")
	digits := strings.Replace(mantissa, ".", "", 1)
	first, _ := strconv.Atoi(exponent)
	kept := first - last + 1
	if kept >= len(digits) {
		return f
	} else if kept < 0 {
		return 0
	}
	n, _ := strconv.ParseUint("0"+digits[:kept], 10, 64)
	if digits[kept] >= '5' {
		n++
	}
	rounded, _ := strconv.ParseFloat(strconv.FormatUint(n, 10)+"e"+strconv.Itoa(last), 64) // or infinity
	return math.Copysign(rounded, f)
}

// fixed writes the digits of round(number, places), and as many zeros as fill the places.
func fixed(number, places val) val {
	count := int(min(max(places.Int(), -400), 20))
	text := strconv.FormatFloat(vm.Finite(roundTo(number.Float(), int64(count))).Float(), 'f', -1, 64)
	if whole, fraction, _ := strings.Cut(text, "."); count > 0 {
		text = whole + "." + fraction + strings.Repeat("0", count-len(fraction))
	}
	return value.String(text)
}

// FixedZero is what the function fixed gives for 0.
func FixedZero(places value.Value) string { return fixed(value.Float(0), places).Text() }

package value

import (
	"strconv"
	"strings"
)

// ParseWhole reads a whole number in any decimal spelling, such as 21, 21.0 or 2.1e1. It never
// rounds. Its errors are those of strconv.ParseInt.
func ParseWhole(text string) (int64, error) {
	if !strings.ContainsFunc(text, func(r rune) bool { return r == '.' || r == 'e' || r == 'E' }) {
		return strconv.ParseInt(text, 10, 64)
	}
	mantissa, exponent, scaled := strings.Cut(strings.ToLower(text), "e")
	whole, fraction, _ := strings.Cut(mantissa, ".")
	unsigned := strings.TrimLeft(whole, "+-")
	sign, digits := whole[:len(whole)-len(unsigned)], unsigned+fraction
	zeros, err := strconv.ParseInt(exponent, 10, 32) // one out of range is cut to the nearest
	if scaled && err != nil && zeros == 0 || len(sign) > 1 || digits == "" || strings.Trim(digits, "0123456789") != "" {
		return 0, strconv.ErrSyntax
	}
	significant := strings.TrimRight(digits, "0")
	switch zeros += int64(len(digits) - len(significant) - len(fraction)); {
	case significant == "":
		return 0, nil
	case zeros < 0:
		return 0, strconv.ErrSyntax
	}
	return strconv.ParseInt(sign+significant+strings.Repeat("0", int(min(zeros, 20))), 10, 64)
}

// ParseDecimal reads a finite number. It refuses what only Go would take for one, such as "0x1p4", "1_0" and "Inf".
func ParseDecimal(text string) (float64, bool) {
	f, err := strconv.ParseFloat(text, 64)
	if err != nil || strings.ContainsFunc(text, isNotDecimal) {
		return 0, false
	}
	return f, true
}

func isNotDecimal(r rune) bool {
	return (r < '0' || r > '9') && r != '+' && r != '-' && r != '.' && r != 'e' && r != 'E'
}

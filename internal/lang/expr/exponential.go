package expr

import "math"

// Package math has other code for each kind of processor, and the last digits differ. These give the same on
// every host. A product is converted before it is added to, which keeps a compiler from fusing the two.

// ln2High has so few digits that its product with any exponent is exact.
const (
	ln2High = 2977044471.0 / (1 << 32)
	ln2Low  = math.Ln2 - ln2High
)

func exp(x float64) float64 { return expOfSum(x, 0) }

// expOfSum takes whole powers of 2 out of the result, and sums the Taylor series of the rest.
func expOfSum(x, tiny float64) float64 {
	const beyond, terms = 750, 14
	if math.Abs(x) > beyond {
		return math.Exp(x) // zero or infinity
	}
	k := math.Round(x / math.Ln2)
	high, low := x-float64(k*ln2High), tiny-float64(k*ln2Low)
	r, tail := high+low, 1.0
	for n := float64(terms); n > 2; n-- {
		tail = 1 + float64(tail*r)/n
	}
	sum, lost := exactSum(1, high)
	return math.Ldexp(sum+(lost+(float64(float64(r*r)*tail/2)+low)), int(k))
}

// exactSum takes an a that is zero, or no smaller in size than b.
func exactSum(a, b float64) (sum, lost float64) { return a + b, b - (a + b - a) }

func log(x float64) float64 {
	if x <= 0 {
		return math.Log(x)
	}
	rounded, _ := longLog(x)
	return rounded
}

// longLog takes whole powers of 2 out of x, which leaves 1+f, and sums the series of 2 artanh(f/(2+f)).
func longLog(x float64) (rounded, lost float64) {
	m, exponent := math.Frexp(x)
	if m < math.Sqrt2/2 {
		m, exponent = m+m, exponent-1
	}
	f, k := m-1, float64(exponent)
	s, half, tail := f/(2+f), float64(f*f/2), 0.0
	for n := 23.0; n > 1; n -= 2 {
		tail = float64(float64(s*s) * (2/n + tail))
	}
	rounded, lost = exactSum(float64(k*ln2High), f)
	return exactSum(rounded, lost+(float64(s*(half+tail))+float64(k*ln2Low)-half))
}

// pow leaves to package math what that does by plain steps: whole powers, and square roots.
func pow(x, y float64) float64 {
	if x <= 0 || y == math.Round(y) || math.Abs(y) == 0.5 {
		return math.Pow(x, y)
	}
	rounded, lost := longLog(x)
	product := float64(y * rounded)
	return expOfSum(product, math.FMA(y, rounded, -product)+float64(y*lost))
}

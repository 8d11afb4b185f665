package vm

import (
	"errors"
	"math"
	"math/bits"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

// ErrOverflow is the failure of a whole number that does not fit.
var ErrOverflow = errors.New("overflow: the result does not fit in 64 bits")

var errDivision = errors.New("division by zero")

// Add fails the running program if the sum does not fit, as Subtract and Multiply do.
func Add(a, b int64) int64 {
	sum := a + b
	if (sum^a)&(sum^b) < 0 {
		Fail(ErrOverflow)
	}
	return sum
}

// Subtract returns a - b.
func Subtract(a, b int64) int64 {
	difference := a - b
	if (a^b)&(a^difference) < 0 {
		Fail(ErrOverflow)
	}
	return difference
}

// Multiply returns a * b.
func Multiply(a, b int64) int64 {
	high, low := bits.Mul64(uint64(a), uint64(b))
	if int64(high)-a>>63&b-b>>63&a != int64(low)>>63 {
		Fail(ErrOverflow)
	}
	return int64(low)
}

// Divisor fails the running program if n is zero.
func Divisor[N int64 | float64](n N) N {
	if n == 0 {
		Fail(errDivision)
	}
	return n
}

// Finite fails the running program unless a Value can hold f.
func Finite(f float64) value.Value { return value.FromWord(value.KindFloat, finite(f)) }

func finite(f float64) int64 {
	if !value.Finite(f) {
		Failf("the result is %v, not a finite number", f)
	}
	return value.Float(f).Int()
}

func float(word int64) float64 { return math.Float64frombits(uint64(word)) }

// ordered maps the words of floats, which are finite and never -0, to ints in the same order.
func ordered(word int64) int64 { return word ^ int64(uint64(word>>63)>>1) }

func flag(b bool) int64 {
	if b {
		return 1
	}
	return 0
}

// Order is the set of outcomes for which a comparison is true.
type Order uint8

// The outcomes.
const (
	Less Order = 1 << iota
	Equal
	Greater
)

func (o Order) test(a, b int64) int64 { return int64(o) >> uint(flag(a >= b)+flag(a > b)) & 1 }

// Has reports whether the result of a function like cmp.Compare is in the set.
func (o Order) Has(compared int) bool { return o.test(int64(compared), 0) == 1 }

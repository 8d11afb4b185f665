package expr

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

var operators = map[string]function{
	"+": forms(
		two(tInt, tInt, tInt, func(a, b val) val { return value.Int(add(a.Int(), b.Int())) }),
		two(tFloat, tFloat, tFloat, func(a, b val) val { return finite(a.Float() + b.Float()) }),
		two(tDuration, tDuration, tDuration, func(a, b val) val { return nanos(add(a.Int(), b.Int())) }),
		two(tTime, tTime, tDuration, func(a, b val) val { return value.UnixNano(add(a.Int(), b.Int())) }),
		two(tTime, tDuration, tTime, func(a, b val) val { return value.UnixNano(add(a.Int(), b.Int())) })),
	"-": forms(
		two(tInt, tInt, tInt, func(a, b val) val { return value.Int(subtract(a.Int(), b.Int())) }),
		two(tFloat, tFloat, tFloat, func(a, b val) val { return finite(a.Float() - b.Float()) }),
		two(tDuration, tDuration, tDuration, func(a, b val) val { return nanos(subtract(a.Int(), b.Int())) }),
		two(tTime, tTime, tDuration, func(a, b val) val { return value.UnixNano(subtract(a.Int(), b.Int())) }),
		two(tDuration, tTime, tTime, func(a, b val) val { return nanos(subtract(a.Int(), b.Int())) }),
		one(tInt, tInt, func(a val) val { return value.Int(subtract(0, a.Int())) }),
		one(tFloat, tFloat, func(a val) val { return value.Float(0 - a.Float()) }),
		one(tDuration, tDuration, func(a val) val { return nanos(subtract(0, a.Int())) })),
	"*": forms(
		two(tInt, tInt, tInt, func(a, b val) val { return value.Int(multiply(a.Int(), b.Int())) }),
		two(tFloat, tFloat, tFloat, func(a, b val) val { return finite(a.Float() * b.Float()) }),
		two(tDuration, tDuration, tInt, func(a, b val) val { return nanos(multiply(a.Int(), b.Int())) }),
		two(tDuration, tInt, tDuration, func(a, b val) val { return nanos(multiply(a.Int(), b.Int())) }),
		two(tDuration, tDuration, tFloat, func(a, b val) val { return nanos(whole(math.Round(a.Float() * b.Float()))) }),
		two(tDuration, tFloat, tDuration, func(a, b val) val { return nanos(whole(math.Round(a.Float() * b.Float()))) })),
	"/": forms(
		two(tFloat, tInt, tInt, quotient), two(tFloat, tFloat, tFloat, quotient), two(tFloat, tDuration, tDuration, quotient),
		two(tDuration, tDuration, tFloat, func(a, b val) val { return nanos(whole(math.Round(quotient(a, b).Float()))) })),
	"%":  forms(two(tInt, tInt, tInt, func(a, b val) val { return value.Int(a.Int() % divisor(b.Int())) })),
	"!":  forms(one(tBool, tBool, func(a val) val { return value.Bool(!a.Bool()) })),
	"<":  comparison(func(a, b val) val { return value.Bool(compare(a, b) < 0) }),
	"<=": comparison(func(a, b val) val { return value.Bool(compare(a, b) <= 0) }),
	">":  comparison(func(a, b val) val { return value.Bool(compare(a, b) > 0) }),
	">=": comparison(func(a, b val) val { return value.Bool(compare(a, b) >= 0) }),
}

var numberFunctions = map[string]function{
	"div": forms(two(tInt, tInt, tInt, func(a, b val) val {
		if b.Int() == -1 {
			return value.Int(subtract(0, a.Int()))
		}
		return value.Int(a.Int() / divisor(b.Int()))
	})),
	"abs": forms(
		one(tInt, tInt, func(a val) val { return value.Int(max(a.Int(), subtract(0, a.Int()))) }),
		one(tFloat, tFloat, func(a val) val { return value.Float(math.Abs(a.Float())) }),
		one(tDuration, tDuration, func(a val) val { return nanos(max(a.Int(), subtract(0, a.Int()))) })),
	"floor": forms(sameInt, toWhole(math.Floor)),
	"ceil":  forms(sameInt, toWhole(math.Ceil)),
	"round": forms(sameInt, toWhole(math.Round), two(tFloat, tFloat, tInt, func(a, places val) val {
		return finite(roundTo(a.Float(), places.Int()))
	})),
	"sqrt": forms(one(tFloat, tFloat, func(a val) val { return finite(math.Sqrt(a.Float())) })),
	"exp":  forms(one(tFloat, tFloat, func(a val) val { return finite(math.Exp(a.Float())) })),
	"log":  forms(one(tFloat, tFloat, func(a val) val { return finite(math.Log(a.Float())) })),
	"pow":  forms(two(tFloat, tFloat, tFloat, func(a, b val) val { return finite(math.Pow(a.Float(), b.Float())) })),
	"int": forms(sameInt, toWhole(math.Trunc), one(tInt, tString, func(a val) val {
		n, err := value.ParseWhole(strings.TrimSpace(a.Text()))
		if err != nil {
			fail("%.40q is not an int", a.Text())
		}
		return value.Int(n)
	})),
	"float": forms(one(tFloat, tFloat, func(a val) val { return a }), one(tFloat, tString, func(a val) val {
		f, err := strconv.ParseFloat(strings.TrimSpace(a.Text()), 64)
		if err != nil || !value.Finite(f) {
			fail("%.40q is not a number", a.Text())
		}
		return value.Float(f)
	})),
	"min": extreme(-1),
	"max": extreme(+1),
	"clamp": ordered(func(t typ) form {
		return three(t, t, t, t, func(a, low, high val) val { return further(-1, further(+1, a, low), high) })
	}),
	"sum": forms(
		one(tInt, value.ListOf(tInt), func(list val) val { return value.Int(wholeSum(list)) }),
		one(tFloat, value.ListOf(tFloat), floatSum),
		one(tDuration, value.ListOf(tDuration), func(list val) val { return nanos(wholeSum(list)) })),
	"mean": forms(one(tFloat, value.ListOf(tFloat), func(list val) val {
		return value.Float(floatSum(nonEmpty(list)).Float() / float64(list.Len()))
	})),
}

var (
	sameInt      = one(tInt, tInt, func(a val) val { return a })
	orderedTypes = []typ{tInt, tFloat, tString, tTime, tDuration}
)

func overflowIf(overflowed bool) {
	if overflowed {
		fail("overflow: the result does not fit in 64 bits")
	}
}

func add(a, b int64) int64 {
	overflowIf((a+b > a) != (b > 0))
	return a + b
}

func subtract(a, b int64) int64 {
	overflowIf((a-b < a) != (b > 0))
	return a - b
}

func multiply(a, b int64) int64 {
	if a != int64(int32(a)) || b != int64(int32(b)) { // the test takes a division
		overflowIf(a != 0 && (a*b/a != b || a == -1 && b == math.MinInt64))
	}
	return a * b
}

func divisor[N int64 | float64](n N) N {
	if n == 0 {
		fail("division by zero")
	}
	return n
}

func quotient(a, b val) val { return finite(a.Float() / divisor(b.Float())) }

func finite(f float64) val {
	if !value.Finite(f) {
		fail("the result is %v, not a finite number", f)
	}
	return value.Float(f)
}

// whole converts a float that has no fraction.
func whole(f float64) int64 {
	overflowIf(f < math.MinInt64 || f >= -math.MinInt64)
	return int64(f)
}

func toWhole(round func(float64) float64) form {
	return one(tInt, tFloat, func(a val) val { return value.Int(whole(round(a.Float()))) })
}

func nanos(n int64) val { return value.Duration(time.Duration(n)) }

func wholeSum(list val) (sum int64) {
	for _, item := range list.Items() {
		sum = add(sum, item.Int())
	}
	return sum
}

func floatSum(list val) val {
	var sum float64
	for _, item := range list.Items() {
		sum += item.Float()
	}
	return finite(sum)
}

func nonEmpty(list val) val {
	if list.Len() == 0 {
		fail("the list is empty")
	}
	return list
}

// compare orders two values of one of the orderedTypes.
func compare(a, b val) int {
	switch a.Kind() {
	case value.KindFloat:
		return cmp.Compare(a.Float(), b.Float())
	case value.KindString:
		return strings.Compare(a.Text(), b.Text())
	}
	return cmp.Compare(a.Int(), b.Int())
}

// ordered returns a function with one form for each of the orderedTypes.
func ordered(formFor func(typ) form) function {
	var choices []form
	for _, t := range orderedTypes {
		choices = append(choices, formFor(t))
	}
	return forms(choices...)
}

func comparison(test func(a, b val) val) function {
	return ordered(func(t typ) form { return two(tBool, t, t, test) })
}

// further returns the greater of two values, or the lesser if direction is negative.
func further(direction int, a, b val) val {
	if compare(b, a) == direction {
		return b
	}
	return a
}

// extreme is min or max, of one list or of several arguments.
func extreme(direction int) function {
	ofTwo := ordered(func(t typ) form { return two(t, t, t, func(a, b val) val { return further(direction, a, b) }) })
	ofList := ordered(func(t typ) form {
		return one(t, value.ListOf(t), func(list val) val {
			return slices.MaxFunc(nonEmpty(list).Items(), func(a, b val) int { return direction * compare(a, b) })
		})
	})
	return func(c call) node {
		if len(c.args) < 2 {
			return ofList(c)
		}
		best := c.args[0]
		for _, next := range c.args[1:] {
			best = ofTwo(call{name: c.name, at: c.at, args: []node{best, next}})
		}
		return best
	}
}

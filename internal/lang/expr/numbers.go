package expr

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

var operators = map[string]function{
	"+": forms(
		operation(tInt, tInt, tInt, vm.Sum),
		operation(tFloat, tFloat, tFloat, vm.FloatSum),
		operation(tDuration, tDuration, tDuration, vm.Sum),
		two(tTime, tTime, tDuration, func(at, by val) val { return moved(at, by, vm.Add) }),
		two(tTime, tDuration, tTime, func(by, at val) val { return moved(at, by, vm.Add) })),
	"-": forms(
		operation(tInt, tInt, tInt, vm.Difference),
		operation(tFloat, tFloat, tFloat, vm.FloatDifference),
		operation(tDuration, tDuration, tDuration, vm.Difference),
		two(tTime, tTime, tDuration, func(at, by val) val { return moved(at, by, vm.Subtract) }),
		operation(tDuration, tTime, tTime, vm.Difference),
		one(tInt, tInt, func(a val) val { return value.Int(vm.Subtract(0, a.Int())) }),
		one(tFloat, tFloat, func(a val) val { return value.Float(0 - a.Float()) }),
		one(tDuration, tDuration, func(a val) val { return nanos(vm.Subtract(0, a.Int())) })),
	"*": forms(
		operation(tInt, tInt, tInt, vm.Product),
		operation(tFloat, tFloat, tFloat, vm.FloatProduct),
		operation(tDuration, tDuration, tInt, vm.Product),
		operation(tDuration, tInt, tDuration, vm.Product),
		two(tDuration, tDuration, tFloat, func(a, b val) val { return nanos(whole(math.Round(a.Float() * b.Float()))) }),
		two(tDuration, tFloat, tDuration, func(a, b val) val { return nanos(whole(math.Round(a.Float() * b.Float()))) })),
	"/": forms(
		direct(tFloat, []typ{tInt, tInt}, func(c *Coder, args []vm.Place) vm.Place {
			return c.Compute(vm.FloatQuotient, tFloat, c.Float(args[0]), c.Float(args[1]))
		}),
		operation(tFloat, tFloat, tFloat, vm.FloatQuotient), two(tFloat, tDuration, tDuration, quotient),
		two(tDuration, tDuration, tFloat, func(a, b val) val { return nanos(whole(math.Round(quotient(a, b).Float()))) })),
	"%":  forms(operation(tInt, tInt, tInt, vm.Remainder)),
	"!":  forms(direct(tBool, []typ{tBool}, func(c *Coder, args []vm.Place) vm.Place { return c.Not(args[0]) })),
	"<":  comparison(vm.Less),
	"<=": comparison(vm.Less | vm.Equal),
	">":  comparison(vm.Greater),
	">=": comparison(vm.Greater | vm.Equal),
}

var numberFunctions = map[string]function{
	"div": forms(two(tInt, tInt, tInt, func(a, b val) val {
		if b.Int() == -1 {
			return value.Int(vm.Subtract(0, a.Int()))
		}
		return value.Int(a.Int() / vm.Divisor(b.Int()))
	})),
	"abs": forms(
		one(tInt, tInt, func(a val) val { return value.Int(max(a.Int(), vm.Subtract(0, a.Int()))) }),
		one(tFloat, tFloat, func(a val) val { return value.Float(math.Abs(a.Float())) }),
		one(tDuration, tDuration, func(a val) val { return nanos(max(a.Int(), vm.Subtract(0, a.Int()))) })),
	"floor": forms(sameInt, toWhole(math.Floor)),
	"ceil":  forms(sameInt, toWhole(math.Ceil)),
	"round": forms(sameInt, toWhole(math.Round), two(tFloat, tFloat, tInt, func(a, places val) val {
		return vm.Finite(roundTo(a.Float(), places.Int()))
	})),
	"sqrt": forms(one(tFloat, tFloat, func(a val) val { return vm.Finite(math.Sqrt(a.Float())) })),
	"exp":  forms(one(tFloat, tFloat, func(a val) val { return vm.Finite(exp(a.Float())) })),
	"log":  forms(one(tFloat, tFloat, func(a val) val { return vm.Finite(log(a.Float())) })),
	"pow":  forms(two(tFloat, tFloat, tFloat, func(a, b val) val { return vm.Finite(pow(a.Float(), b.Float())) })),
	"int": forms(sameInt, toWhole(math.Trunc), one(tInt, tString, func(a val) val {
		n, err := value.ParseWhole(strings.TrimSpace(a.Text()))
		if err != nil {
			vm.Failf("%.40q is not an int", a.Text())
		}
		return value.Int(n)
	})),
	"float": forms(one(tFloat, tFloat, func(a val) val { return a }), one(tFloat, tString, func(a val) val {
		f, ok := value.ParseDecimal(strings.TrimSpace(a.Text()))
		if !ok {
			vm.Failf("%.40q is not a number", a.Text())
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

func quotient(a, b val) val { return vm.Finite(a.Float() / vm.Divisor(b.Float())) }

// whole converts a float that has no fraction.
func whole(f float64) int64 {
	if f < math.MinInt64 || f >= -math.MinInt64 {
		vm.Fail(vm.ErrOverflow)
	}
	return int64(f)
}

func toWhole(round func(float64) float64) form {
	return one(tInt, tFloat, func(a val) val { return value.Int(whole(round(a.Float()))) })
}

func nanos(n int64) val { return value.Duration(time.Duration(n)) }

func wholeSum(list val) (sum int64) {
	for _, item := range list.Items() {
		sum = vm.Add(sum, item.Int())
	}
	return sum
}

func floatSum(list val) val {
	var sum float64
	for _, item := range list.Items() {
		sum += item.Float()
	}
	return vm.Finite(sum)
}

func nonEmpty(list val) val {
	if list.Len() == 0 {
		vm.Failf("the list is empty")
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

func comparison(order vm.Order) function {
	return ordered(func(t typ) form {
		if t == tString {
			return two(tBool, t, t, func(a, b val) val { return value.Bool(order.Has(compare(a, b))) })
		}
		return direct(tBool, []typ{t, t}, func(c *Coder, args []vm.Place) vm.Place { return c.Compare(order, t, args[0], args[1]) })
	})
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

package expr

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

// sortingSteps is the charge for sorting or hashing one item.
const sortingSteps = 16

var listFunctions = map[string]function{
	"length": func(c call) node {
		c.arity(1, 1, "list, map or text")
		if of := c.args[0].of; of.Kind() == value.KindList || of.Kind() == value.KindMap || of.Kind() == value.KindRecord || of == tBytes {
			return calling(tInt, func(_ *vm.Machine, args []val) val { return value.Int(int64(args[0].Len())) }, c.args[0].run)
		}
		return c.choose(one(tInt, tString, characters))
	},
	"contains": contains,
	"concat":   concat,
	"append": func(c call) node {
		c.arity(2, 2, "list, item")
		return concat(call{args: []node{c.args[0], singleton(c.args[1])}})
	},
	"first": func(c call) node { return end(c, func(val) int { return 0 }) },
	"last":  func(c call) node { return end(c, func(list val) int { return list.Len() - 1 }) },
	"slice": func(c call) node {
		c.arity(2, 3, "list, start, end")
		list, start, end := listArgument(c.args[0]).run, convert(c.args[1], tInt).run, constant(value.Int(math.MaxInt64), tInt).run
		if len(c.args) == 3 {
			end = convert(c.args[2], tInt).run
		}
		return calling(c.args[0].of, func(m *vm.Machine, args []val) val {
			items := args[0].Items()
			from := bound(args[1].Int(), len(items))
			part := items[from:max(from, bound(args[2].Int(), len(items)))]
			return m.Scan(m.Arena.ListOf(part...)) // a copy, or state would keep the whole list in memory
		}, list, start, end)
	},
	"reverse": func(c call) node {
		return rearrange(c, func(_ typ, items []val) []val { slices.Reverse(items); return items })
	},
	"sort": func(c call) node {
		n := rearrange(c, func(_ typ, items []val) []val { slices.SortFunc(items, compare); return items })
		mustHaveOrder(c, n.of.Elem())
		return n
	},
	"distinct": func(c call) node { return rearrange(c, distinct) },
	"flatten": func(c call) node {
		c.arity(1, 1, "list of lists")
		lists := listArgument(c.args[0]).run
		inner := listArgument(node{of: c.args[0].of.Elem(), at: c.at})
		return calling(inner.of, func(m *vm.Machine, args []val) val { return flatten(m, m.Scan(args[0]).Items()) }, lists)
	},
	"range":   forms(called(value.ListOf(tInt), []typ{tInt}, count), called(value.ListOf(tInt), []typ{tInt, tInt}, count)),
	"anytrue": forms(one(tBool, value.ListOf(tBool), func(list val) val { return value.Bool(slices.ContainsFunc(list.Items(), val.Bool)) })),
	"alltrue": forms(one(tBool, value.ListOf(tBool), func(list val) val {
		return value.Bool(!slices.ContainsFunc(list.Items(), value.Bool(false).Equal))
	})),
}

func mustHaveOrder(c call, of typ) {
	if !slices.Contains(orderedTypes, of) && of.Kind() != value.KindEnum && of != value.NothingType {
		reject(c.at, "%s has no order to sort by", of)
	}
}

// sortBy orders a list by a field of its items, or by a list of as many keys. Equal items keep their order.
func sortBy(c call) node {
	c.arity(2, 2, `list, "field") or sortby(list, keys`)
	list, by := listArgument(c.args[0]), c.args[1]
	keyOf := func(args []val, i int) val { return args[1].Index(i) }
	if by.constant && by.of == tString {
		field, found := list.of.Elem().FieldIndex(by.known().Text())
		if !found {
			reject(by.at, "%s has no field %q", list.of.Elem(), by.known().Text())
		}
		mustHaveOrder(c, list.of.Elem().Fields()[field].Type)
		keyOf, by = func(args []val, i int) val { return args[0].Index(i).Index(field) }, list
	} else {
		mustHaveOrder(c, listArgument(by).of.Elem())
	}
	return calling(list.of, func(m *vm.Machine, args []val) val {
		count := args[0].Len()
		if args[1].Len() != count {
			vm.Failf("sortby has %d items, but %d keys", count, args[1].Len())
		}
		m.Pay(args[1].Size() * bits.Len(uint(count)))
		places := make([]int, count)
		for i := range places {
			places[i] = i
		}
		slices.SortFunc(places, func(a, b int) int { return cmp.Or(compare(keyOf(args, a), keyOf(args, b)), a-b) })
		sorted := make([]val, count)
		for i, place := range places {
			sorted[i] = args[0].Index(place)
		}
		return value.List(sorted...)
	}, list.run, by.run)
}

func listArgument(n node) node {
	if n.of.Kind() != value.KindList {
		reject(n.at, "expected a list, found %s%s", n.of, conversionHint(n.of, value.NullType))
	}
	return n
}

func singleton(item node) node {
	list := calling(value.ListOf(item.of), listOf, item.run)
	list.at = item.at
	return list
}

func contains(c call) node {
	c.arity(2, 2, "list, item")
	switch c.args[0].of.Kind() {
	case value.KindString, value.KindEnum:
		return c.choose(textTest(strings.Contains))
	case value.KindMap, value.KindRecord:
		entries, key := mapArgument(c.args[0]).run, convert(c.args[1], tString).run
		return calling(tBool, func(m *vm.Machine, args []val) val {
			_, found := args[0].Get(m.Scan(args[1]).Text())
			return value.Bool(found)
		}, entries, key)
	}
	list := listArgument(c.args[0])
	if elem := c.args[1].of.Required(); list.constant && list.of.Elem() == tString && writtenAsText(elem) {
		list = convert(list, value.ListOf(elem))
	}
	item := likeOther(c.args[1], list.of.Elem())
	of := common(list, singleton(item))
	return calling(tBool, func(m *vm.Machine, args []val) val {
		return value.Bool(slices.ContainsFunc(m.Walk(args[0]).Items(), args[1].Equal))
	}, convert(list, of).run, convert(item, of.Elem()).run)
}

func concat(c call) node {
	c.arity(1, math.MaxInt, "list, list, ...")
	for _, arg := range c.args {
		listArgument(arg)
	}
	of, runs := unify(c.args...)
	return calling(of, flatten, runs...)
}

func flatten(m *vm.Machine, lists []val) val {
	total := 0
	for _, list := range lists {
		total += m.Scan(list).Len()
	}
	return m.Arena.List(total, func(items []val) {
		for _, list := range lists {
			items = items[copy(items, list.Items()):]
		}
	})
}

func end(c call, position func(list val) int) node {
	c.arity(1, 1, "list")
	run := listArgument(c.args[0]).run
	return calling(c.args[0].of.Elem(), func(_ *vm.Machine, args []val) val { return args[0].Index(position(nonEmpty(args[0]))) }, run)
}

// rearrange returns a function that changes a copy of a list's items.
func rearrange(c call, change func(elem typ, items []val) []val) node {
	c.arity(1, 1, "list")
	of, run := c.args[0].of, listArgument(c.args[0]).run
	return calling(of, func(m *vm.Machine, args []val) val {
		m.Pay(m.Walk(args[0]).Len() * sortingSteps)
		return value.List(change(of.Elem(), slices.Clone(args[0].Items()))...)
	}, run)
}

func distinct(elem typ, items []val) []val {
	seen := map[string]bool{}
	return slices.DeleteFunc(items, func(item val) bool {
		key := string(elem.Append(nil, item))
		repeated := seen[key]
		seen[key] = true
		return repeated
	})
}

func count(m *vm.Machine, args []val) val {
	start, end := value.Int(0), args[len(args)-1]
	if len(args) > 1 {
		start = args[0]
	}
	length := max(vm.Subtract(end.Int(), start.Int()), 0)
	if length > baseSteps/2 {
		vm.Failf("a range may have %d items at most", baseSteps/2)
	}
	m.Make(length * vm.ItemBytes)
	items := make([]val, length)
	for i := range items {
		items[i] = value.Int(start.Int() + int64(i))
	}
	return value.List(items...)
}

package expr

import (
	"maps"
	"math"
	"slices"

	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

// mapFunctions work on maps, records and optionals.
var mapFunctions = map[string]function{
	"tomap": func(c call) node {
		c.arity(1, 1, "record")
		return mapArgument(c.args[0])
	},
	"keys":   func(c call) node { return everyOther(c, 0) },
	"values": func(c call) node { return everyOther(c, 1) },
	"lookup": lookup,
	"put":    put,
	"remove": func(c call) node {
		c.arity(2, 2, "map, key")
		entries := mapArgument(c.args[0])
		run, key := entries.run, convert(c.args[1], tString).run
		return calling(entries.of, func(m *vm.Machine, args []val) val { return splice(m.Scan(args[0]), m.Scan(args[1])) }, run, key)
	},
	"merge":    merge,
	"coalesce": coalesce,
	"required": func(c call) node {
		c.arity(1, 1, "optional")
		return calling(present(c.args[0].of), func(_ *vm.Machine, args []val) val {
			if args[0].IsNull() {
				vm.Failf("a required value is null")
			}
			return args[0]
		}, c.args[0].run)
	},
}

// mapArgument accepts a map, or a record whose fields have one type.
func mapArgument(n node) node {
	if n.of.Kind() == value.KindMap {
		return n
	}
	entries, ok := asMap(n.of)
	if n.of.Kind() != value.KindRecord || !ok {
		reject(n.at, "expected a list or a map, found %s%s", n.of, conversionHint(n.of, value.NullType))
	}
	return convert(n, entries)
}

// everyOther lists a map's keys, from position 0, or its values, from position 1.
func everyOther(c call, first int) node {
	c.arity(1, 1, "map")
	entries := mapArgument(c.args[0])
	return calling(value.ListOf([]typ{tString, entries.of.Elem()}[first]), func(m *vm.Machine, args []val) val {
		pairs := m.Scan(args[0]).Items()
		items := make([]val, len(pairs)/2)
		for i := range items {
			items[i] = pairs[2*i+first]
		}
		return value.List(items...)
	}, entries.run)
}

func lookup(c call) node {
	c.arity(2, 3, "map, key, fallback")
	entries := mapArgument(c.args[0])
	run, key := entries.run, convert(c.args[1], tString).run
	found := calling(value.OptionalOf(entries.of.Elem()), func(m *vm.Machine, args []val) val {
		entry, _ := args[0].Get(m.Scan(args[1]).Text())
		return entry
	}, run, key)
	if found.at = c.at; found.of == value.NothingType {
		found.of = value.NullType
	}
	return coalesce(call{args: append([]node{found}, c.args[2:]...)})
}

func put(c call) node {
	c.arity(3, 3, "map, key, value")
	key, entries, item := convert(c.args[1], tString), mapArgument(c.args[0]), c.args[2]
	of := common(entries, node{of: value.MapOf(item.of), at: item.at})
	return calling(of, func(m *vm.Machine, args []val) val {
		return splice(m.Scan(args[2]), m.Scan(args[0]), args[:2]...)
	}, key.run, convert(item, of.Elem()).run, convert(entries, of).run)
}

// splice returns a map with pair, if there is one, in place of what it has under key.
func splice(entries, key val, pair ...val) val {
	position, found := entries.Search(key.Text())
	before, after := entries.Items()[:2*position], entries.Items()[2*position:]
	if found {
		after = after[2:]
	}
	return value.SortedMap(slices.Concat(before, pair, after))
}

// merge joins records or maps. Where names repeat, the last one wins.
func merge(c call) node {
	c.arity(1, math.MaxInt, "record, record, ...")
	if !slices.ContainsFunc(c.args, func(n node) bool { return n.of.Kind() != value.KindRecord }) {
		return mergeRecords(c.args)
	}
	for i, arg := range c.args {
		c.args[i] = mapArgument(arg)
	}
	of, runs := unify(c.args...)
	return calling(of, func(m *vm.Machine, args []val) val {
		merged := map[string]val{}
		for _, entries := range args {
			for pair := range slices.Chunk(entries.Items(), 2) {
				m.Pay(sortingSteps)
				merged[m.Scan(pair[0]).Text()] = pair[1]
			}
		}
		return value.Map(merged)
	}, runs...)
}

func mergeRecords(records []node) node {
	latest := map[string]value.Field{}
	for _, record := range records {
		if record.budget != nil {
			record.budget.Hold(record.at, nodeBytes*int64(len(record.of.Fields()))) // each may take an instruction
		}
		for _, field := range record.of.Fields() {
			latest[field.Name] = field
		}
	}
	of := value.RecordOf(slices.Collect(maps.Values(latest))...)
	runs, types := make([]code, len(records)), make([]typ, len(records))
	for i, record := range records {
		runs[i], types[i] = record.run, record.of
	}
	return node{of: of, run: func(c *Coder) vm.Place {
		fields := make([]vm.Place, len(of.Fields()))
		for i, record := range c.all(runs) {
			for j, field := range types[i].Fields() {
				place, _ := of.FieldIndex(field.Name)
				fields[place] = c.Field(record, types[i], j)
			}
		}
		return vm.Record(fields...)
	}}
}

// present returns the type of a value once it is known not to be null.
func present(t typ) typ {
	if t.Kind() == value.KindNull {
		return value.NothingType
	}
	return t.Required()
}

// coalesce gives its first argument that is not null. It is optional only if the last one is.
func coalesce(c call) node {
	c.arity(1, math.MaxInt, "optional, fallback")
	last := len(c.args) - 1
	for i := range c.args[:last] {
		if c.args[i].of.Kind() != value.KindNull {
			c.args[i].of = value.OptionalOf(c.args[i].of)
		}
	}
	of, runs := unify(c.args...)
	if !c.args[last].of.Nullable() {
		of = present(of)
	}
	return node{of: of, run: func(c *Coder) vm.Place {
		result := c.Assign(c.Variable(), runs[0](c), of)
		for _, run := range runs[1:] {
			c.If(c.IsNull(result), true, func() { c.Assign(result, run(c), of) })
		}
		return result
	}}
}

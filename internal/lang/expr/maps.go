package expr

import (
	"maps"
	"math"
	"slices"

	"github.com/hearthnet/bodyline/internal/lang/value"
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
		return node{of: entries.of, run: func(f *frame) val { return splice(f.scan(run(f)), f.scan(key(f))) }}
	},
	"merge":    merge,
	"coalesce": coalesce,
	"required": func(c call) node {
		c.arity(1, 1, "optional")
		run := c.args[0].run
		return node{of: present(c.args[0].of), run: func(f *frame) val {
			v := run(f)
			if v.IsNull() {
				fail("a required value is null")
			}
			return v
		}}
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
	run := entries.run
	return node{of: value.ListOf([]typ{tString, entries.of.Elem()}[first]), run: func(f *frame) val {
		pairs := f.scan(run(f)).Items()
		items := make([]val, len(pairs)/2)
		for i := range items {
			items[i] = pairs[2*i+first]
		}
		return value.List(items...)
	}}
}

func lookup(c call) node {
	c.arity(2, 3, "map, key, fallback")
	entries := mapArgument(c.args[0])
	run, key := entries.run, convert(c.args[1], tString).run
	found := node{of: value.OptionalOf(entries.of.Elem()), at: c.at, run: func(f *frame) val {
		entry, _ := run(f).Get(f.scan(key(f)).Text())
		return entry
	}}
	if found.of == value.NothingType {
		found.of = value.NullType
	}
	return coalesce(call{args: append([]node{found}, c.args[2:]...)})
}

func put(c call) node {
	c.arity(3, 3, "map, key, value")
	key, item := convert(c.args[1], tString).run, c.args[2].run
	entry := node{of: value.MapOf(c.args[2].of), at: c.args[2].at, run: func(f *frame) val {
		return value.SortedMap([]val{f.scan(key(f)), item(f)})
	}}
	of, runs := unify(mapArgument(c.args[0]), entry)
	return node{of: of, run: func(f *frame) val {
		pair := runs[1](f).Items()
		return splice(f.scan(runs[0](f)), pair[0], pair...)
	}}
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
	return node{of: of, run: func(f *frame) val {
		merged := map[string]val{}
		for _, run := range runs {
			for pair := range slices.Chunk(run(f).Items(), 2) {
				f.spend(sortingSteps)
				merged[f.scan(pair[0]).Text()] = pair[1]
			}
		}
		return value.Map(merged)
	}}
}

func mergeRecords(records []node) node {
	latest := map[string]value.Field{}
	for _, record := range records {
		for _, field := range record.of.Fields() {
			latest[field.Name] = field
		}
	}
	of := value.RecordOf(slices.Collect(maps.Values(latest))...)
	runs, places := make([]code, len(records)), make([][]int, len(records))
	for i, record := range records {
		runs[i] = record.run
		for _, field := range record.of.Fields() {
			place, _ := of.FieldIndex(field.Name)
			places[i] = append(places[i], place)
		}
	}
	return node{of: of, run: func(f *frame) val {
		return f.Arena.Record(len(of.Fields()), func(fields []val) {
			for i, run := range runs {
				for j, field := range f.scan(run(f)).Items() {
					fields[places[i][j]] = field
				}
			}
		})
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
	return node{of: of, run: func(f *frame) val {
		for _, run := range runs[:last] {
			if v := run(f); !v.IsNull() {
				return v
			}
		}
		return runs[last](f)
	}}
}

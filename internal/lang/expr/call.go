package expr

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

// Short names for the tables of functions.
type (
	val = value.Value
	typ = *value.Type
)

var (
	tBool, tInt, tFloat = value.BoolType, value.IntType, value.FloatType
	tString, tBytes     = value.StringType, value.BytesType
	tTime, tDuration    = value.TimeType, value.DurationType
)

// call is one use of a function or operator.
type call struct {
	name string
	at   hcl.Range
	args []node
	zone *time.Location
	env  *Env
}

// function checks a call and compiles it.
type function func(call) node

var functions = func() map[string]function {
	all := map[string]function{}
	for _, table := range []map[string]function{operators, numberFunctions, textFunctions, listFunctions, mapFunctions, timeFunctions, {"random": random, "sun": sun, "sortby": sortBy}} {
		maps.Copy(all, table)
	}
	return all
}()

// Functions returns the names of the functions that expressions may call.
func Functions() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(functions)), func(name string) bool { return operators[name] != nil })
}

func (c *checker) call(e *hclsyntax.FunctionCallExpr) node {
	if functions[e.Name] == nil {
		reject(e.NameRange, "unknown function %q%s", e.Name, Suggest(e.Name, Functions()))
	} else if e.ExpandFinal {
		reject(e.Range(), "... is not supported; min, max and sum take a list as it is")
	}
	args := make([]node, len(e.Args))
	for i, arg := range e.Args {
		args[i] = c.check(arg, nil)
	}
	if isUnseeded(e) {
		args = append(args, c.ownSeed(e.Range()))
	}
	return c.apply(e.Name, e.Range(), args...)
}

func (c *checker) apply(name string, at hcl.Range, args ...node) node {
	if c.trace("call", name, len(args)); timeFunctions[name] != nil {
		traceTo(c.Trace, c.Zone)
		traceTo(c.Sense, c.Zone)
	}
	return functions[name](call{name: name, at: at, args: args, zone: c.Zone, env: &c.Env})
}

// arity insists on a number of arguments, and shows the usage otherwise.
func (c call) arity(least, most int, usage string) {
	if len(c.args) < least || len(c.args) > most {
		reject(c.at, "wrong number of arguments; write %s(%s)", c.name, usage)
	}
}

// form is one signature of a function whose types are fixed, with the code for it.
type form struct {
	result  typ
	params  []typ
	compile func(args []code) code
}

func one(result, a typ, compute func(a val) val) form {
	return called(result, []typ{a}, func(_ *vm.Machine, args []val) val { return compute(args[0]) })
}

func two(result, a, b typ, compute func(a, b val) val) form {
	return called(result, []typ{a, b}, func(_ *vm.Machine, args []val) val { return compute(args[0], args[1]) })
}

func three(result, a, b, c typ, compute func(a, b, c val) val) form {
	return called(result, []typ{a, b, c}, func(_ *vm.Machine, args []val) val { return compute(args[0], args[1], args[2]) })
}

// called charges for the length of each text and list that a function takes or gives.
func called(result typ, params []typ, function vm.Function) form {
	if free := function; slices.ContainsFunc(append(params, result), func(t typ) bool { return t.HasText() || t.Elem() != nil }) {
		function = func(m *vm.Machine, args []val) val {
			for _, arg := range args {
				paid(m, arg)
			}
			return paid(m, free(m, args))
		}
	}
	return form{result, params, func(args []code) code { return calling(result, function, args...).run }}
}

func paid(m *vm.Machine, v val) val {
	if v.Kind() == value.KindList {
		return m.Walk(v)
	}
	return m.Scan(v)
}

// direct is a form that the machine has instructions for.
func direct(result typ, params []typ, write func(c *Coder, args []vm.Place) vm.Place) form {
	return form{result, params, func(args []code) code { return func(c *Coder) vm.Place { return write(c, c.all(args)) } }}
}

func operation(result, a, b typ, op vm.Op) form {
	return direct(result, []typ{a, b}, func(c *Coder, args []vm.Place) vm.Place { return c.Compute(op, result, args[0], args[1]) })
}

// forms returns a function that takes the first of these forms that its arguments fit.
func forms(choices ...form) function { return func(c call) node { return c.choose(choices...) } }

func (c call) choose(choices ...form) node {
	for _, choice := range choices {
		if args, ok := c.fit(choice.params); ok {
			return node{of: choice.result, run: choice.compile(args)}
		}
	}
	if only := choices[0].params; len(choices) == 1 && len(only) == len(c.args) {
		for i, arg := range c.args {
			convert(arg, only[i])
		}
	}
	panic(c.misfit(choices))
}

func (c call) fit(params []typ) ([]code, bool) {
	if len(params) != len(c.args) {
		return nil, false
	}
	args := make([]code, len(params))
	for i, param := range params {
		arg, err := tryConvert(c.args[i], param)
		if err != nil {
			return nil, false
		}
		args[i] = arg.run
	}
	return args, true
}

func (c call) misfit(choices []form) *Mistake {
	var found []typ
	var fix string
	for _, arg := range c.args {
		found = append(found, arg.of)
	}
	switch {
	case slices.ContainsFunc(found, typ.Nullable):
		fix = nullHint
	case c.name == "+" && slices.Contains(found, tString) && !slices.Contains(found, tTime) && !slices.Contains(found, tDuration):
		fix = `; to join text write "${a}${b}"`
	default:
		var usages []string
		for _, choice := range choices {
			usages = append(usages, c.spell(choice.params))
		}
		fix = "; there is " + strings.Join(usages, ", ")
	}
	return Mistakef(c.at, "cannot compute %s%s", c.spell(found), fix)
}

func (c call) spell(types []typ) string {
	names := make([]string, len(types))
	for i, t := range types {
		names[i] = t.String()
	}
	if !hclsyntax.ValidIdentifier(c.name) && len(names) == 2 {
		return names[0] + " " + c.name + " " + names[1]
	}
	return c.name + "(" + strings.Join(names, ", ") + ")"
}

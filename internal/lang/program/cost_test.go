package program_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// times repeats a format, which is given each number from 1 to count and the one before it.
func times(count int, format string) string {
	var text strings.Builder
	for n := 1; n <= count; n++ {
		text.WriteString(strings.NewReplacer("#N", fmt.Sprint(n), "#P", fmt.Sprint(n-1)).Replace(format))
	}
	return text.String()
}

const inputs = "input \"i\" { type = int }\ninput \"s\" { type = string }\n"

// used is a program with count uses of a group that holds a block.
func used(count int, block string) string {
	return inputs + "group \"g\" {\n" + block + "\n}\n" + times(count, "g \"u#N\" {}\n")
}

func filter(from, when string) string {
	return fmt.Sprintf("filter \"f\" {\nfrom = %s\nwhen = %s\n}\n", from, when)
}

func TestAShortTextCannotAskForMuch(t *testing.T) {
	testkit.Long(t)
	if testkit.Short() {
		t.Skip("it uses one goroutine, and takes minutes under the race detector")
	}
	const memory, steps = "limit of 64 MiB in memory", "limit of 200 million steps"
	const ints = "const { ints = range(100000) }\n"
	for name, c := range map[string]struct{ text, refusal string }{
		"folded constants":    {used(200, filter("i", "contains(range(100000), value)")), memory},
		"folded work":         {used(9000, filter("i", "length([for a in range(500) : sum(range(a))]) > value")), steps},
		"a shared constant":   {ints + used(9000, filter("i", "contains(const.ints, value)")), steps},
		"converted constants": {ints + used(9000, "map \"m\" {\nfrom = i\ntype = list(float)\nto = const.ints\n}"), memory},
		"patterns":            {used(2000, filter("s", `matches("^\\pL{1000}$", value)`)), memory},
		"a long pattern":      {used(1, filter("s", `matches("`+strings.Repeat(`\\pL`, 20_000)+`", value)`)), "16 KiB"},
		"connections": {times(3000, "input \"i#N\" { type = int }\n") + "const { all = [" + times(3000, "i#N,") + "] }\n" +
			times(3000, "output \"o#N\" { from = const.all }\n"), memory},
		"a long list":         {used(1, filter("i", "contains(["+strings.Repeat("1,", 4_000_000)+"], value)")), "400000 words"},
		"a list used often":   {used(9000, filter("i", "contains(["+strings.Repeat("value,", 10_000)+"], 1)")), memory},
		"a text used often":   {used(9000, filter("s", `value == "`+strings.Repeat("a", 1<<20)+`"`)), steps},
		"a chain":             {"const {\nc0 = 1\n" + times(40_000, "c#N = const.c#P+1\n") + "}\n" + used(1, filter("i", "value > const.c40000")), "5000 deep"},
		"a chain of nestings": {"const {\nc0 = 1\n" + times(90, "c#N = "+strings.Repeat("-", 400)+"const.c#P\n") + "}\n" + used(1, filter("i", "value > const.c90")), "5000 deep"},
		"splats":              {used(1, filter("i", "[1]"+strings.Repeat("[*]", 100_000))), "1000 deep"},
		"a text of signs":     {used(1, filter("s", `value == "`+strings.Repeat("$$ ", 150_000)+`"`)), "too many lines"},
		"a text of lines":     {used(1, filter("s", "value == <<E\n"+strings.Repeat("a\n", 150_000)+"E")), "too many lines"},
		"parameters":          {used(9000, times(20_000, "param \"p#N\" { default = 1 }\n")), memory},
		"a type that doubles": {`type "t0" { ` + strings.Repeat("a", 1<<19) + " = int }\n" + times(10, "type \"t#N\" {\na = t#P\nb = t#P\n}\n") + inputs, "1 MiB"},
		"a type used often":   {`type "t" { ` + strings.Repeat("a", 1<<19) + " = int }\n" + used(9000, `input "x" { type = t }`), memory},
	} {
		_, err := program.Compile("p.hcl", []byte(c.text), kinds.Builtin(), nil)
		if err == nil || !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s: want %q, got %.300v", name, c.refusal, err)
		}
	}
}

func TestTheMostComponentsFitTheBudget(t *testing.T) {
	testkit.Long(t)
	text := "const { known = [1, 2, 3] }\ninput \"m0\" { type = int }\n" +
		times(9999, "map \"m#N\" {\nfrom = m#P\nto = contains(const.known, value) ? value * 2 + #N : max(value, 0)\n}\n")
	checked, err := program.Compile("p.hcl", []byte(text), kinds.Builtin(), nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, instance := range program.Load(checked, kinds.Builtin()) {
		if instance.Err != nil {
			t.Fatal(instance.Err)
		}
	}
}

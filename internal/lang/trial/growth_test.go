package trial

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// growing has ways in which the number COUNT becomes COUNT wide records, or their text. The component is "it".
var growing = map[string]string{
	"merge":   `map "it" {; from = in; to = length([for k in range(COUNT) : merge(const.wide, { k = k })]); }`,
	"choice":  `map "it" {; from = in; type = list(Wide); to = [for k in range(COUNT) : k > 0 ? { f0 = k } : { f1 = k }]; }`,
	"convert": `fold "it" {; from = in; state = list(Wide); start = []; next = concat([for k in range(COUNT) : { f0 = k }]); emit = 1; }`,
	"start":   `fold "it" {; from = in; state = list(Wide); start = [for k in range(COUNT) : {}]; next = state; emit = 1; }`,
	"names":   `map "it" {; from = in; to = length(jsonencode([for k in range(COUNT) : { NAME = k }])); }`,
	"text":    `map "it" {; from = in; to = length("${[for k in range(COUNT) : { NAME = k }]}"); }`,
	"format":  `map "many" {; from = in; to = [for k in range(COUNT) : { NAME = k }]; }; format "it" { from = many }`,
	"parse":   `map "text" {; from = in; to = jsonencode([for k in range(COUNT) : {}]); }; parse "it" {; from = text; type = list(Wide); }`,
	"stated":  `map "many" {; from = in; to = [for k in range(COUNT) : { f0 = k }]; }; merge "it" {; from = many; type = list(Wide); }`,
}

// tryGrowing returns the mistake in a program, or the failures of one value.
func tryGrowing(way string, fields, count int, constant bool) (causes []string) {
	var wide, values strings.Builder
	for i := range fields {
		fmt.Fprintf(&wide, "f%d = optional(int);", i)
		fmt.Fprintf(&values, "f%d = %d,", i, i)
	}
	number := "value"
	if constant {
		number = fmt.Sprint(count)
	}
	source := fmt.Sprintf(`type "Wide" {; %s }; const {; wide = { %s }; }; input "in" { type = int }; %s`, &wide, &values, growing[way])
	source = strings.NewReplacer(";", "\n", "COUNT", number, "NAME", strings.Repeat("n", 10*fields)).Replace(source)
	compiled, err := program.Compile("it.hcl", []byte(source), kinds.Builtin(), nil)
	m := newMachine(&shape.Program{}, kinds.Builtin(), defaultStart)
	if err == nil {
		err = m.deploy(compiled, nil, nil)
	}
	if err == nil {
		err = m.send(0, component.Int(int64(count)))
	}
	if err != nil {
		return []string{err.Error()}
	}
	return m.errors
}

// Built first and measured afterwards, the least of these takes 1.4 GB.
func TestWideValuesFailBeforeTheyAreBuilt(t *testing.T) {
	if testkit.Short() {
		t.Skip("the full run has it")
	}
	random := rand.New(rand.NewPCG(1, 1))
	for _, way := range slices.Sorted(maps.Keys(growing)) {
		if causes := tryGrowing(way, 400, 10, false); len(causes) > 0 {
			t.Errorf("%s of ten records: %.200q", way, causes)
		}
		for _, constant := range []bool{false, true} {
			fields, count := 1000+random.IntN(1000), 60_000+random.IntN(200_000)
			var causes []string
			if bytes := testkit.Allocated(func() { causes = tryGrowing(way, fields, count, constant) }); bytes > 400<<20 || len(causes) != 1 {
				t.Errorf("%s of %d records of %d fields, constant %v: allocated %d MiB, and gave %.200q", way, count, fields, constant, bytes>>20, causes)
			}
		}
	}
}

func TestALongListHasItsJSON(t *testing.T) {
	source := "input \"in\" { type = string }\nmap \"it\" {\nfrom = in\nto = length(jsonencode(split(\",\", value)))\n}"
	compiled, err := program.Compile("it.hcl", []byte(source), kinds.Builtin(), nil)
	if err != nil {
		t.Fatal(err)
	}
	m, out := newMachine(&shape.Program{}, kinds.Builtin(), defaultStart), stream{Component: 1}
	if err := errors.Join(m.deploy(compiled, nil, []stream{out}), m.send(0, component.String(strings.Repeat("a,", 1_000_000)+"a"))); err != nil {
		t.Fatal(err)
	}
	if got := m.seen[out]; len(got) != 1 || got[0].Int() != 4*1_000_001+1 {
		t.Errorf("got %s and %q", component.ListOf(component.IntType).Format(component.List(got...)), m.errors)
	}
}

func TestAHugeIndexIsAMistake(t *testing.T) {
	for _, index := range []string{"1e99999999", "1e-99999999"} {
		checked := make(chan error)
		go func() {
			_, err := program.Compile("it.hcl", []byte("input \"in\" { type = list(int) }\nmap \"it\" {\nfrom = in\nto = value["+index+"]\n}"), kinds.Builtin(), nil)
			checked <- err
		}()
		select {
		case err := <-checked:
			if err == nil {
				t.Errorf("%s passed", index)
			}
		case <-time.After(time.Minute): // spelling it out takes a quarter of an hour
			t.Fatalf("%s is still being checked", index)
		}
	}
}

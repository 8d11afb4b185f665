package program

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
)

var builtin = kinds.Builtin()

func compile(t testing.TB, src string) *shape.Program {
	t.Helper()
	p, err := Compile("p.hcl", []byte(src), builtin, nil)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func read(t testing.TB, name string) string {
	src, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return string(src)
}

func named(p *shape.Program, name string) shape.Component {
	return p.Components[slices.IndexFunc(p.Components, func(c shape.Component) bool { return c.Name == name })]
}

// mistakes.txt holds programs, each followed by a line with ! and the start of its whole error.
func TestMistakes(t *testing.T) {
	for story := range strings.SplitSeq(read(t, "mistakes.txt"), "\n\n") {
		src, want, _ := strings.Cut(story, "! ")
		want = "p.hcl:" + strings.ReplaceAll(strings.TrimSpace(want), "! ", "p.hcl:")
		_, err := Compile("p.hcl", []byte(src+"input \"n\" { type = int }\n"), builtin, nil)
		if err == nil || !strings.HasPrefix(err.Error(), want) || strings.Count(err.Error(), "\n") != strings.Count(want, "\n") {
			t.Errorf("%s\n got %v\nwant %s", src, err, want)
		}
	}
}

func TestLimitsAreRefusedByName(t *testing.T) {
	doubling := `input "c0" { type = int }`
	for i := range 80 {
		doubling += fmt.Sprintf("\nmap \"c%d\" {\nfrom = c%d\nto = { a = value, b = value }\n}", i+1, i)
	}
	for want, src := range map[string]string{
		"10000 components":    paths(shape.MaxComponents+1, 1),
		"1000 tiles":          "tile \"t\" { for_each = [for i in range(1001) : \"t${i}\"] }",
		"4096 parts":          doubling,
		"nested more than":    "name = " + strings.Repeat("(", 100_000),
		"more than 1000 deep": "name = " + strings.Repeat("!", 100_000),
		"500 deep":            "name = 1" + strings.Repeat("+1", 1000),
		"8 MiB":               strings.Repeat(" ", MaxSourceBytes+1),
		"UTF-16":              "\xff\xfen\x00",
		"no components":       "",
	} {
		if _, err := Compile("p.hcl", []byte(src), builtin, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %.200v", want, err)
		}
	}
}

func TestABlankAfterAHeredocsMarkerIsNamedOnItsLine(t *testing.T) {
	for _, text := range []string{"${value}", "plain"} {
		src := "input \"door\" { type = string }\nmap \"note\" {\n  from = door\n  to = <<-EOT \n    " + text + "\n  EOT\n}\n"
		if _, err := Compile("p.hcl", []byte(src), builtin, nil); err == nil || !strings.HasPrefix(err.Error(), "p.hcl:4:8: nothing may follow") {
			t.Errorf("got %v", err)
		}
	}
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	clean := read(t, "climate.hcl") + "map \"küche\" {\n  from = notices\n  to   = <<-TEXT\n    温度 ${value}\n  TEXT\n}\n"
	saved := "\uFEFF" + strings.ReplaceAll(clean, "\n", "\r\n")
	if !reflect.DeepEqual(compile(t, clean), compile(t, saved)) {
		t.Error("CRLF and a byte-order mark changed the program")
	}
	if !reflect.DeepEqual(compile(t, clean), compile(t, strings.ReplaceAll(clean, "\n", "\r"))) {
		t.Error("lines that end in CR changed the program")
	}
	if _, err := Format("p.hcl", []byte("name\u00a0= \"a\"\n")); err == nil || !strings.Contains(err.Error(), "1:5: the invisible character U+00A0") {
		t.Errorf("a no-break space gave %v", err)
	}
	if tidy, err := Format("p.hcl", []byte(strings.ReplaceAll(saved, "  = ", "="))); err != nil || string(tidy) != clean {
		t.Errorf("%v\n%s", err, tidy)
	}
}

func TestFingerprints(t *testing.T) {
	original := read(t, "climate.hcl")
	before := named(compile(t, original), "totals")
	for _, c := range []struct {
		old, new              string
		sameState, sameConfig bool
	}{
		{"= value.room\n", "= ( value.room ) # by room\n", true, true},
		{"> -500", "> -400", true, true},
		{"state.count + 1", "state.count + 2", true, false},
		{"/ 10", "/ 100", true, false},
		{`["storage"]`, `["storage", "fast"]`, true, false},
		{"= value.room\n", "= lower(value.room)\n", false, false},
		{"sum = 0", "sum = 0.0", false, false},
	} {
		after := named(compile(t, strings.Replace(original, c.old, c.new, 1)), "totals")
		if (after.State == before.State) != c.sameState || (after.Config == before.Config) != c.sameConfig {
			t.Errorf("%+v: %+v became %+v", c, before, after)
		}
	}
	if named(compile(t, strings.Replace(original, "tenths = int", "tenths = int\nx = bool", 1)), "totals").State != before.State {
		t.Error("a new field in the input discarded the state")
	}
}

func TestGroupsAndLoopsAreOrdered(t *testing.T) {
	p := compile(t, read(t, "groups.hcl"))
	var got []string
	for _, c := range p.Components {
		var from []string
		for _, link := range c.From {
			source := p.Components[link.Component]
			from = append(from, strings.TrimSuffix(source.Name+"."+source.Ports[link.Port].Name, "."))
		}
		got = append(got, fmt.Sprint(c.Name, from))
	}
	want := "n[] up.first.kept[n] up.second.kept[up.first.kept] again[size.small] size[up.second.kept again] late[size.other] out[late]"
	if strings.Join(got, " ") != want {
		t.Errorf("got %v", got)
	}
	for _, instance := range Load(p, builtin) {
		if instance.Err != nil {
			t.Error(instance.Err)
		}
	}
}

func withKind[T any](t *testing.T) *component.Registry {
	registry := kinds.Builtin()
	err := registry.Add(component.Kind{Name: "mine", Build: func(b component.Builder) component.Processor {
		b.From()
		component.Emits[T](b)
		return component.Forward{}
	}})
	if err != nil {
		t.Fatal(err)
	}
	return registry
}

func TestAMissingKindCostsOnlyItsOwnComponents(t *testing.T) {
	src := "input \"n\" { type = int }\nmine \"m\" { from = n }\nmap \"twice\" {\nfrom = m\nto = value * 2\n}"
	p, err := Compile("p.hcl", []byte(src), withKind[int64](t), nil)
	if err != nil || !slices.Equal(p.Components[1].Needs, []string{"kind:mine"}) {
		t.Fatal(p, err)
	}
	for want, registry := range map[string]*component.Registry{"no component kind": builtin, "other types": withKind[string](t), "<nil>": withKind[int64](t)} {
		if got := Load(p, registry); got[0].Err != nil || got[2].Err != nil || !strings.Contains(fmt.Sprint(got[1].Err), want) {
			t.Errorf("want %q, got %+v", want, got)
		}
	}
}

// paths returns a program of so many components, in chains of the given length.
func paths(components, length int) string {
	var src bytes.Buffer
	for i := range components {
		switch step := i % length; {
		case step == 0:
			fmt.Fprintf(&src, "input \"c%d\" { type = { room = string, n = int } }\n", i)
			continue
		case step == length-1:
			fmt.Fprintf(&src, "output \"c%d\" {\n", i)
		case step == 3:
			fmt.Fprintf(&src, "fold \"c%d\" {\nkey = value.room\nstart = { count = 0, sum = 0 }\n", i)
			src.WriteString("next = { count = state.count + 1, sum = state.sum + value.n }\nemit = { room = value.room, n = div(state.sum, state.count) }\n")
		case step%2 == 0:
			fmt.Fprintf(&src, "filter \"c%d\" {\nwhen = value.n > -%[1]d && value.room != \"attic\"\n", i)
		default:
			fmt.Fprintf(&src, "map \"c%d\" {\nto = { room = value.room, n = value.n * 3 + %[1]d }\n", i)
		}
		fmt.Fprintf(&src, "from = c%d\n}\n", i-1)
	}
	return src.String()
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the second empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestLoadKeepsNoSyntax(t *testing.T) {
	// Each thread that the runtime starts meanwhile takes heap too, so it gets no processors to start them for.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	p, loaded := compile(t, paths(200, 8)), make([][]component.Instance, 10)
	before := liveHeap()
	for i := range loaded {
		loaded[i] = Load(p, builtin)
	}
	kept := (liveHeap() - before) / int64(len(loaded))
	if t.Logf("200 components keep %.1f KiB", float64(kept)/1024); kept > 150<<10 || loaded[0][199].Err != nil {
		t.Fail()
	}
}

func FuzzCompile(f *testing.F) {
	f.Add(read(f, "climate.hcl"))
	f.Add(read(f, "groups.hcl"))
	f.Add(read(f, "tiles.hcl"))
	for story := range strings.SplitSeq(read(f, "mistakes.txt"), "\n\n") {
		src, _, _ := strings.Cut(story, "! ")
		f.Add(src + "input \"n\" { type = int }\n")
	}
	f.Fuzz(func(t *testing.T, src string) {
		p, err := Compile("p.hcl", []byte(src), builtin, nil)
		if err != nil {
			if strings.Contains(err.Error(), "panicked: ") {
				t.Fatal(err)
			}
			return
		}
		for _, instance := range Load(p, builtin) {
			if instance.Err != nil {
				t.Fatalf("checked but did not load: %v", instance.Err)
			}
		}
	})
}

func BenchmarkPrograms(b *testing.B) {
	for _, size := range [][2]int{{200, 8}, {10_000, 8}, {10_000, 10_000}} {
		src := paths(size[0], size[1])
		p := compile(b, src)
		b.Run(fmt.Sprintf("Compile/%dby%d", size[0], size[1]), func(b *testing.B) {
			for b.Loop() {
				compile(b, src)
			}
		})
		b.Run(fmt.Sprintf("Load/%dby%d", size[0], size[1]), func(b *testing.B) {
			for b.Loop() {
				Load(p, builtin)
			}
		})
	}
}

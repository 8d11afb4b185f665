package workload

import (
	"encoding/json"
	"testing"
)

func generate(t *testing.T, shape Shape, seed uint64, size int) *Program {
	t.Helper()
	p, err := Generate(shape, seed, size)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestReferenceIsAsStated(t *testing.T) {
	p := generate(t, Reference, 1, 0)
	if len(p.Components) != 200 || len(p.Inputs) != 25 || len(p.Outputs) != 25 {
		t.Fatalf("%d components, %d inputs, %d outputs", len(p.Components), len(p.Inputs), len(p.Outputs))
	}
	paths, keys := map[int]int{}, map[string]int{}
	for n := range int64(100_000) {
		paths[p.Pick(scramble(uint64(n)))]++
		keys[p.Value(0, 0, n+1).Key]++
	}
	for name, ratio := range map[string]float64{
		"path": float64(paths[p.Inputs[0]]) / float64(paths[p.Inputs[9]]),
		"key":  float64(keys["k0"]) / float64(keys["k9"]),
	} {
		if ratio < 9 || ratio > 11 {
			t.Errorf("the first %s is %.1f times as popular as the tenth, want 10", name, ratio)
		}
	}
}

func TestEveryProgramIsRepeatableAndHasAnOracle(t *testing.T) {
	for _, shape := range Shapes {
		for seed := range uint64(60) {
			p := generate(t, shape, seed, int(seed))
			if p.Source() != generate(t, shape, seed, int(seed)).Source() {
				t.Fatalf("%s, seed %d: two programs", shape, seed)
			}
			checked := map[int]bool{}
			for _, output := range p.Outputs {
				for _, route := range p.Oracle(output).Routes {
					for _, stage := range route.Stages {
						checked[stage.Component] = true
					}
				}
			}
			if len(checked) != len(p.Components) {
				t.Errorf("%s, seed %d: only %d of %d components reach an output", shape, seed, len(checked), len(p.Components))
			}
		}
	}
}

func FuzzParseValue(f *testing.F) {
	f.Add([]byte(`{"hash":5,"key":"k1","n":2,"pad":"","route":0,"sender":1}`))
	f.Add([]byte(`{"hash":5,"hash":5}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		v, err := ParseValue(data)
		if err != nil {
			return
		}
		if again, err := ParseValue(v.AppendJSON(nil)); err != nil || again != v {
			t.Errorf("%+v came back as %+v, %v", v, again, err)
		}
	})
}

func TestJSONAgreesWithTheStandardLibrary(t *testing.T) {
	want := generate(t, Reference, 1, 0).Value(8, 3, 77)
	var standard Value
	if err := json.Unmarshal(want.AppendJSON(nil), &standard); err != nil || standard != want {
		t.Errorf("encoding/json read %+v, %v; want %+v", standard, err, want)
	}
	text, _ := json.Marshal(want)
	if got, err := ParseValue(text); err != nil || got != want {
		t.Errorf("read %+v, %v; want %+v", got, err, want)
	}
	for cut := range text {
		if _, err := ParseValue(text[:cut]); err == nil {
			t.Errorf("accepted %s", text[:cut])
		}
	}
}

package graph

import (
	"reflect"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/shape"
)

func TestAGraphKeepsNoSourceOrFiles(t *testing.T) {
	program := &shape.Program{
		Name: "hall", Source: `input "in" { type = int }`, Files: map[string][]byte{"module.wasm": {0, 1, 2}},
		Components: []shape.Component{{Name: "in", Kind: "input", Edge: shape.Input, Inbox: "int"}},
	}
	encoded := EncodeProgram(program)
	graph, err := Decode(encoded)
	if err != nil {
		t.Fatal(err)
	}
	if whole, err := graph.Whole(encoded); err != nil || !reflect.DeepEqual(whole, program) {
		t.Errorf("the whole program is %+v: %v", whole, err)
	}
	if graph.Source != "" || graph.Files != nil {
		t.Errorf("the graph keeps %q and %v", graph.Source, graph.Files)
	}
}

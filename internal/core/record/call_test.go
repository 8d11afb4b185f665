package record

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

func requireCall(t *testing.T, price shape.Component, value, want string) {
	t.Helper()
	price.Name = "price"
	g, err := graph.Decode(graph.EncodeProgram(&shape.Program{Components: []shape.Component{price}}))
	if err != nil {
		t.Fatal(err)
	}
	if _, id := ReadFailedCall([]byte(`{"component":"price","cause":"no","value":`+value+`}`), g); id != want {
		t.Errorf("the failure of %s belongs to %q, and not to %q", value, id, want)
	}
}

func TestAFailureBelongsOnlyToTheCallInItsValuesOwnField(t *testing.T) {
	for value, want := range map[string]string{
		`{"call":"b"}`:                                   "b",
		`{"before":{"call":"a"},"call":"b"}`:             "b",
		`{"call":"b","request":{"call":"a"}}`:            "b",
		`{"request":{"before":{"call":"a"},"call":"b"}}`: "b",
		`{"before":{"call":"a"},"id":"b"}`:               "",
		`{"request":{"id":"b","request":{"call":"a"}}}`:  "",
		`{"call":7,"request":{"call":"a"}}`:              "",
		`[{"call":"a"}]`:                                 "",
	} {
		requireCall(t, shape.Component{}, value, want)
	}
}

func TestAFailureBelongsToTheCallWhereItsProgramPutsTheID(t *testing.T) {
	block := shape.Component{CallIn: []string{"job", "order"}}
	requireCall(t, block, `{"job":{"before":{"call":"a"},"order":{"call":"b"}},"request":{"call":"a"}}`, "b")
	requireCall(t, block, `{"job":{"call":"a"},"request":{"call":"a"}}`, "")
	effect := shape.Component{Edge: shape.Effect, Outbox: "int", CallIn: []string{"body"}}
	requireCall(t, effect, `{"body":{"call":"a"},"request":{"body":{"call":"b"}}}`, "b")
	requireCall(t, effect, `{"body":{"call":"b"}}`, "b")
}

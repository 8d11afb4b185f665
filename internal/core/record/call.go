package record

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

const (
	// CallField carries a call's id through the program.
	CallField = "call"
	// BeforeCallID comes before a call's id in the JSON of a value.
	BeforeCallID = `"` + CallField + `":"`
)

// CarriesCall reports whether the values of a type have that field.
func CarriesCall(typeText string) bool {
	t, err := value.ParseType(typeText)
	if err != nil {
		return false
	}
	i, found := t.FieldIndex(CallField)
	return found && t.Fields()[i].Type.Equal(value.StringType)
}

// CallOf returns the id in a record's own field or, failing that, in the first of some inner records that has the field. Each is given
// by its path. An id anywhere else may be that of another call, which the value only quotes. See journal/bugs/call-told-of-anothers-failure.md.
func CallOf(text []byte, inner ...[]string) (id string) {
	for _, path := range append([][]string{nil}, inner...) {
		if field := fieldAt(fieldAt(text, path...), CallField); field != nil {
			_ = json.Unmarshal(field, &id) // Anything but text is no id.
			break
		}
	}
	return id
}

func fieldAt(text []byte, path ...string) []byte {
	for _, name := range path {
		var fields map[string]json.RawMessage
		if json.Unmarshal(text, &fields) != nil {
			return nil
		}
		text = fields[name]
	}
	return text
}

// ReadFailedCall reads a value of the error stream. The id is empty unless that is a call's failure.
func ReadFailedCall(failure []byte, g *graph.Graph) (f Failure, id string) {
	if !bytes.Contains(failure, []byte(BeforeCallID)) || json.Unmarshal(failure, &f) != nil {
		return Failure{}, ""
	}
	return f, f.call(g)
}

func (f *Failure) call(g *graph.Graph) (id string) {
	c, known := g.Index(f.Component)
	request := []string{"request"} // An effect's failure has its value there, once its action is made.
	if !known || g.Components[c].CallIn == nil {
		return CallOf(f.Value, request)
	}
	path := g.Components[c].CallIn
	if g.Components[c].Edge == shape.Effect {
		return CallOf(f.Value, append(request, path...), path)
	}
	return CallOf(f.Value, path)
}

// NamedCallsSince is the first version in which a failure that is stored beside the log has its call's id in the log.
const NamedCallsSince = 7

// longestCallID is more than a host makes.
const longestCallID = 64

// appendCall adds a field with that id to the first ones of a large failure, if it is a call's.
func appendCall(head, failure []byte, g *graph.Graph) []byte {
	var f Failure
	if g == nil || json.Unmarshal(failure, &f) != nil || f.Unpack() != nil {
		return head
	}
	if id := f.call(g); id != "" && len(id) <= longestCallID {
		return append(append(head, `,"`+CallField+`":`...), wire.MustJSON(id)...)
	}
	return head
}

// NamedCall reads the id from the Head of a large failure. It is empty if that has none.
func NamedCall(head []byte) (id string) { return CallOf(append(slices.Clip(head), '}')) }

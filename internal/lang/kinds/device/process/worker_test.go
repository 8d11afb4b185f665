package process

import (
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/foreign"
)

// typedContext fails a test at a value of the wrong type.
type typedContext struct {
	component.Context
	t *testing.T
	*worker
}

func (c typedContext) check(of *component.Type, v component.Value) {
	if err := of.CheckType(v); err != nil {
		c.t.Fatal(err)
	}
}

func (c typedContext) Emit(_ int, v component.Value)     { c.check(c.Out, v) }
func (c typedContext) Store(_ string, v component.Value) { c.check(c.State, v) }
func (typedContext) Delete(string)                       {}

func FuzzAWorkersAnswerGivesOnlyValuesOfItsTypes(f *testing.F) {
	for _, line := range []string{`{"emit":[1,2],"state":["a"]}`, `{"emit":[null]}`, `{"state":null}`, `{"emit":null,"error":null}`, `{"state":[1]}`} {
		f.Add([]byte(line))
	}
	w := &worker{Signature: foreign.Signature{Out: component.IntType, State: component.ListOf(component.StringType)}}
	f.Fuzz(func(t *testing.T, line []byte) {
		_ = w.obey(typedContext{t: t, worker: w}, "", &exchange{answer: new(lineOf(string(line))), secrets: new(device.Secrets)})
	})
}

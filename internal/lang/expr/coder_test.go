package expr

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

// In a chain, a variable is decoded into registers, and a result is encoded from them.
func TestAnExpressionGivesTheSameFromRowToRow(t *testing.T) {
	testkit.Long(t)
	randomExpressions(func(text string) {
		e, err := compile(text, Var{"value", sampleType})
		if err != nil {
			return
		}
		var want []byte
		v, err := e.Eval(noon, sample)
		if err == nil {
			want = e.Type().Append(nil, v)
		}
		if got, failed := betweenRows(e, sampleType.Append(nil, sample)); !bytes.Equal(got, want) || fmt.Sprint(failed) != fmt.Sprint(err) {
			t.Fatalf("%s gives %x, %v, and not %x, %v", text, got, failed, want, err)
		}
	})
}

func betweenRows(e *Expr, row []byte) (result []byte, err error) {
	var c Coder
	variable := c.Allocate(sampleType)
	in, out := c.Layout(variable, sampleType), c.Layout(c.Eval(e, variable), e.Type())
	m := vm.Machine{Now: noon.UnixNano()}
	defer func() {
		if caught := recover(); caught != nil {
			err = m.Explain(caught)
		}
	}()
	if m.Start(c.Finish()); !m.Decode(in, row, nil) {
		return nil, fmt.Errorf("%x is malformed", row)
	}
	m.Run(0)
	return m.Append(nil, out), nil
}

package kinds

import (
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

func TestAKeyThatFormat1RoundedFindsItsState(t *testing.T) {
	if known.Bug(t, "the count is 1") {
		return
	}
	fold, ctx := alone(t, "fold", "key = fixed(value.tenths / 100, 1)\nstart = 0\nnext = state + 1")
	ctx.state["21.2"] = component.Int(2) // which is where two readings of 21.25 went
	if err := fold.Process(ctx, 0, component.Record(component.String("hall"), component.Int(2125))); err != nil || ctx.last.Int() != 3 {
		t.Errorf("the count is %d: %v", ctx.last.Int(), err)
	}
}

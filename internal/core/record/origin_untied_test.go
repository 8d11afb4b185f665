package record

import "testing"

func TestTheMarkOfAnUntiedValueLastsAndLeavesItsPlace(t *testing.T) {
	plain := Origin{Time: 5, Seq: 1, Depth: 2}
	untied, deeper := plain, plain.Step(0)
	if untied.Untie(); untied.Compare(&plain) != 0 || untied.Compare(&deeper) >= 0 {
		t.Error("the mark has moved the origin within its turn")
	}
	if !new(untied.Step(1)).IsUntied() || !new(untied.Passing()).IsUntied() || new(plain.Passing()).IsUntied() {
		t.Error("a step or the mark of passing has changed it")
	}
	if untied.Retie(); untied != plain {
		t.Errorf("without it the origin is %+v, not %+v", untied, plain)
	}
}

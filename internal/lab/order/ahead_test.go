package order

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
)

func TestAValuePushesATimerOnlyAheadOfItsOwnTurn(t *testing.T) {
	turn := record.Origin{Time: 5e9, Seq: 2}
	for claimed, allowed := range map[record.Origin]bool{turn: true, {Time: 5e9, Seq: 1}: false, {Time: 1e9, Seq: 2}: false} {
		pusher := &value{from: &call{ahead: &lead{placed: placed{Origin: turn}}}}
		j := &Judge{Tally: Tally{}, log: new(ledger.Ledger), clock: new(view.Clock)}
		j.graph = &graph.Graph{Program: &shape.Program{Components: []shape.Component{{Name: "wait"}}}}
		j.parts = []*part{{inlets: []*inlet{{waiting: []*value{pusher}}}}}
		j.noteAhead(&call{rings: true}, claimed)
		if (j.failure == nil) != allowed {
			t.Errorf("ahead of %+v, the judge says %v", claimed.Turn(), j.failure)
		}
	}
}

package ledger

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/example-watch-skips.md
func TestAWatchersNumberFromBeforeARecoveryStaysInDoubt(t *testing.T) {
	if known.Bug(t, "is not doubted") {
		return
	}
	r := newRig(t)
	r.withOutputs("out")
	r.fill("out", 2)
	if err := r.Refound(record.Found{Founder: view.Member{Name: "b", Offers: []string{view.Storage}}}, 2); err != nil {
		t.Fatal(err)
	}
	r.restart()
	r.fill("out", 5)
	if _, rejection := r.resume("out", 2); rejection != nil {
		t.Fatal(rejection)
	}
	if doubted := r.Flows[r.Graph.Outbox("out")].Doubted(); doubted.Last < 3 {
		t.Error("number 3, which the old Body may have given, is not doubted")
	}
}

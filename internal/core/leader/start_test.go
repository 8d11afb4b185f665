package leader

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/view"
)

func TestRunnersWaitForAPlanThatMovesSavedTimesWithoutAStep(t *testing.T) {
	l := &Leader{saved: new(ledger.Ledger), speculative: new(ledger.Speculative)}
	l.saved.View, l.speculative.View = &view.View{Height: 1}, &view.View{Height: 2}
	plan := &view.Plan{Retiming: &view.Retiming{Fresh: true, Gap: 5}}
	if !l.mayStartAhead(plan) {
		t.Error("they wait, though no time moves")
	}
	if l.speculative.View.Clock.Outages = []view.Outage{{Before: 2, Unset: true, Jumped: 5}}; l.mayStartAhead(plan) {
		t.Error("they start by the Clock from before the outage")
	}
}

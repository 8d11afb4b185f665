package leader

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ledger"
)

func TestRunnersWaitForAPlanThatMovesSavedTimesWithoutAStep(t *testing.T) {
	l := &Leader{saved: new(ledger.Ledger), speculative: new(ledger.Speculative)}
	l.saved.View, l.speculative.View = &ledger.View{Height: 1}, &ledger.View{Height: 2}
	plan := &ledger.Plan{Retiming: &ledger.Retiming{Fresh: true, Gap: 5}}
	if !l.mayStartAhead(plan) {
		t.Error("they wait, though no time moves")
	}
	if l.speculative.View.Clock.Outages = []ledger.Outage{{Before: 2, Unset: true, Jumped: 5}}; l.mayStartAhead(plan) {
		t.Error("they start by the Clock from before the outage")
	}
}

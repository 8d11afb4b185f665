package ledger

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// continued is the next plan, which leaves the runners at work.
func (r *rig) continued() *view.Plan {
	plan := r.View.Plan
	plan.Epoch, plan.Continues, plan.Placement = plan.Epoch+1, plan.RunnersEpoch(), slices.Clone(plan.Placement)
	return &plan
}

func TestStepsCountAcrossPlansThatMoveNothing(t *testing.T) {
	r := newRig(t)
	started := r.View.Plan.Epoch
	r.accept(r.send(r.open("", 1), 1, "a", "b", "c"))
	r.accept(r.step(r.through("a")))
	underWay := r.through("b")

	shifted := r.continued() // The host that works gets another position.
	shifted.Hosts, shifted.Placement = []view.Host{{Member: 1, Boot: 8}, r.host}, []byte{2, 2, 2, 2}
	r.must(record.Command{Plan: shifted})
	r.must(record.Command{Plan: r.continued()})
	r.restart()
	r.accept(r.step(underWay))
	if r.step(underWay) == nil {
		t.Error("one step counted twice")
	}

	late := r.through("c")
	late.Epoch, late.Version = started, underWay.Version+1
	r.replan()
	if r.step(late) == nil {
		t.Error("a step counted after a plan that ended its runner")
	}
	want(t, r.values(r.Graph.Outbox("lamp")), "a", "b")
}

func TestOnlyAPlanThatMovesNothingContinues(t *testing.T) {
	for what, change := range map[string]func(*rig, *view.Plan){
		"refuses a component":  func(_ *rig, p *view.Plan) { p.Placement[count] = 0 },
		"has another boot":     func(_ *rig, p *view.Plan) { p.Hosts = []view.Host{{Member: 1, Boot: 8}} },
		"changes the time":     func(_ *rig, p *view.Plan) { p.Retiming = &view.Retiming{By: 1} },
		"changes the zone":     func(_ *rig, p *view.Plan) { p.Zone = &view.ZoneRules{Name: "Europe/Oslo"} },
		"names another epoch":  func(_ *rig, p *view.Plan) { p.Continues++ },
		"follows a void epoch": func(r *rig, _ *view.Plan) { r.speculative.Void = true },
		"is of another term": func(r *rig, p *view.Plan) {
			r.term, p.Term = r.term+1, r.term+1
			r.speculative = NewSpeculative(r.Ledger, r.term)
		},
	} {
		r := newRig(t)
		plan := r.continued()
		change(r, plan)
		if _, rejection := r.command(record.Command{Plan: plan}); rejection == nil {
			t.Errorf("runners work on under a plan that %s", what)
		}
	}
}

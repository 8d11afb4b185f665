package ledger

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// busyLamp has claimed three of four values, and emits its answers.
func busyLamp(t *testing.T) (r *rig, p *shape.Program, tenure uint64) {
	r, p = newRig(t), program()
	_ = r.send(r.open("", 1), 1, "a", "b", "c", "d")
	_ = r.step(r.through("a", "b", "c", "d"))
	p.Components[lamp].Inbox = "string"
	r.must(record.Command{Deploy: &record.Deploy{Program: p}})
	r.replan()
	tenure = r.View.Tenures["lamp"].ID
	r.must(record.Command{Claim: &record.Claim{Component: "lamp", Tenure: tenure, Seq: 3}})
	return r, p, tenure
}

func (r *rig) renameLamp(p *shape.Program) view.Tenure {
	p.Components[lamp].Name, p.Components[lamp].RenamedFrom = "light", "lamp"
	r.must(record.Command{Deploy: &record.Deploy{Program: p}})
	r.replan()
	return r.View.Tenures["light"]
}

func TestALivingHostClosesItsTenureBeforeTheNextClaims(t *testing.T) {
	r, p, old := busyLamp(t)
	origin := r.View.Tenures["lamp"].Origin
	next := r.renameLamp(p)
	claim := record.Command{Claim: &record.Claim{Component: "light", Tenure: next.ID, Seq: 2}}
	r.restart()
	if _, rejection := r.command(claim); rejection == nil || rejection.Kind != record.Full || next.Wait || next.Origin != origin || origin == "" {
		t.Fatalf("the successor %+v of %q got %v", next, origin, rejection)
	}
	r.must(record.Command{Claim: &record.Claim{Component: "light", Tenure: next.ID}}) // which must not give back the other's claims
	answer := &record.Ack{Component: "lamp", Reader: old, Seq: 1, Results: [][]byte{[]byte("A")}, Inbox: graph.TypeTag("int")}
	if _, rejection := r.command(record.Command{Ack: answer}); rejection == nil {
		t.Fatal("an answer of another type entered the inbox")
	}
	answer.Inbox = graph.TypeTag("string")
	r.must(record.Command{Ack: answer})
	for range 2 {
		r.must(record.Command{Ack: &record.Ack{Component: "lamp", Reader: old, Early: []record.Outcome{{Seq: 3}}}})
	}
	r.must(record.Command{Ack: &record.Ack{Component: "lamp", Reader: old, Close: &record.Close{}}})
	r.restart()
	want(t, r.values(r.Graph.Nodes[lamp].Inbox), "A")
	want(t, r.values(r.Graph.Outbox("light")), "b", "c", "d")
	if early := r.must(claim).Duty.Early; len(r.Doubts) > 0 || len(early) != 1 {
		t.Fatalf("doubts %+v, early outcomes %+v", r.Doubts, early)
	}
}

func TestAClosingTenureThatIsLostLeavesDoubtsWhichOnlyItsHostSettles(t *testing.T) {
	r, p, old := busyLamp(t)
	r.renameLamp(p)
	r.host.Boot++
	r.replan()
	if len(r.Doubts) != 3 || !r.View.Tenures["light"].Wait {
		t.Fatalf("doubts %+v, tenure %+v", r.Doubts, r.View.Tenures["light"])
	}
	late := record.Ack{Component: "lamp", Reader: old + 1000, Late: &record.Late{Done: []uint64{1}, Failed: []uint64{2}, Undone: []uint64{3}}, Failures: []record.Failure{{Cause: "late"}}}
	if r.must(record.Command{Ack: &late}); len(r.Doubts) != 3 || r.Doubts[2].NotDone {
		t.Fatalf("another tenure left %+v", r.Doubts)
	}
	late.Reader = old
	r.must(record.Command{Ack: &late})
	r.must(record.Command{Ack: &late})
	want(t, r.values(graph.ErrorStream), `{"component":"","cause":"late"}`)
	if len(r.Doubts) != 1 || r.Doubts[0].Seq != 3 || !r.Doubts[0].NotDone {
		t.Fatalf("the doubts are %+v", r.Doubts)
	}
}

func TestAnEffectKeepsItsOriginAndANamesakeGetsAnother(t *testing.T) {
	r, p := newRig(t), program()
	r.FixOrigins() // as for an effect that is older than the rules
	r.restart()
	p.Components = append(p.Components, p.Components[lamp])
	want(t, []string{r.renameLamp(p).Origin}, "lamp")
	if origin := r.View.Tenures["lamp"].Origin; origin == "lamp" || origin == "" {
		t.Fatalf("the newcomer has the origin %q", origin)
	}
}

func TestARangeThatHasWaitingValuesIsNotDropped(t *testing.T) {
	r, _, tenure := busyLamp(t)
	r.must(record.Command{Claim: &record.Claim{Component: "lamp", Tenure: tenure, Obstacle: &record.Obstacle{Seq: 1, Cause: "busy"}}})
	if _, rejection := r.command(record.Command{Settle: &record.Settle{Component: "lamp", First: 1, Last: 3, Verdict: record.Drop}}); rejection == nil {
		t.Fatal("values that will be acted on passed for dropped")
	}
	want(t, r.values(r.Graph.Outbox("lamp")), "a", "b", "c", "d")
	r.must(record.Command{Settle: &record.Settle{Component: "lamp", First: 1, Last: 1, Verdict: record.Drop}})
	want(t, r.values(r.Graph.Outbox("lamp")), "b", "c", "d")
}

func TestAnEffectThatReadsAnotherTypeGetsANewTenure(t *testing.T) {
	r, p, tenure := busyLamp(t)
	p.Components[count].Ports = []shape.Port{{Type: "optional(string)"}}
	r.must(record.Command{Deploy: &record.Deploy{Program: p, Discard: []string{"lamp", "count"}}})
	r.replan()
	if r.View.Tenures["lamp"].ID == tenure || r.Flows[r.Graph.Outbox("lamp")].DutyOrZero().Closing.Tenure != tenure {
		t.Errorf("tenure %d is followed by %+v", tenure, r.View.Tenures["lamp"])
	}
}

func TestAnOverrunIsATroubleOnlyIfASuccessorHasGoneOn(t *testing.T) {
	for _, goesOn := range []bool{false, true} {
		r, p, old := busyLamp(t)
		r.host.Boot++
		r.replan()
		next := r.renameLamp(p)
		var troubles []string
		if goesOn {
			r.must(record.Command{Claim: &record.Claim{Component: "light", Tenure: next.ID, Seq: 4}})
			troubles = []string{"overtaken light 1 the action on value 3 may have taken effect after later ones"}
		}
		r.must(record.Command{Ack: &record.Ack{Component: "lamp", Reader: old, Late: &record.Late{Done: []uint64{1, 2, 3}, Overran: 3}}})
		r.restart()
		want(t, r.troubles(), troubles...)
	}
}

func TestTheClaimsOfALostHostCountAsTried(t *testing.T) {
	r, p, _ := busyLamp(t)
	r.must(record.Command{Claim: &record.Claim{Component: "lamp", Tenure: r.View.Tenures["lamp"].ID}})
	p.Components[lamp].Repeatable = true
	r.renameLamp(p)
	claim := func(seq uint64) *record.Duty {
		return r.must(record.Command{Claim: &record.Claim{Component: "light", Tenure: r.View.Tenures["light"].ID, Seq: seq, Tried: new(uint64)}}).Duty
	}
	claim(2)
	r.restart()
	r.host.Boot++
	r.replan()
	want(t, []uint64{claim(1).Tried}, 2)
}

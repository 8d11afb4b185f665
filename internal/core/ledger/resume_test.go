package ledger

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
)

func (r *rig) resumeTenure(tenure uint64) *record.Rejection {
	_, rejection := r.command(record.Command{Ack: &record.Ack{Component: "lamp", Reader: tenure, Resume: &record.Resume{Host: r.host, Lease: time.Minute}}})
	return rejection
}

// resumableLamp is busyLamp, with claims that its host may resume.
func resumableLamp(t *testing.T, repeatable bool) (r *rig, tenure uint64) {
	r, p, tenure := busyLamp(t)
	r.must(record.Command{Claim: &record.Claim{Component: "lamp", Tenure: tenure}})
	p.Components[lamp].Repeatable = repeatable
	r.must(record.Command{Deploy: &record.Deploy{Program: p}})
	r.replan()
	r.accept(r.claimLamp(3))
	return r, r.View.Tenures["lamp"].ID
}

func (r *rig) claimLamp(seq uint64) *record.Rejection {
	_, rejection := r.command(record.Command{Claim: &record.Claim{Component: "lamp", Tenure: r.View.Tenures["lamp"].ID, Seq: seq, Resumable: true}})
	return rejection
}

func TestAResumedTenureHoldsItsSuccessorBackAndGivesEachAnswerOnce(t *testing.T) {
	for _, repeatable := range []bool{false, true} {
		r, old := resumableLamp(t, repeatable)
		if rejection := r.resumeTenure(old); rejection == nil || rejection.Kind != record.Full {
			t.Fatalf("a resumption before the plan got %v", rejection)
		}
		for i, answer := range []string{"A", "B", "C"} {
			r.host.Boot++
			r.replan()
			if next := r.View.Tenures["lamp"]; !next.Wait || i > 0 && next.Lease != time.Minute {
				t.Fatalf("after %d restarts, the successor is %+v", i+1, next)
			}
			r.accept(r.resumeTenure(old))
			r.restart()
			r.replan()
			if r.claimLamp(4) == nil {
				t.Fatal("the successor may act")
			}
			for range 2 {
				r.must(record.Command{Ack: &record.Ack{Component: "lamp", Reader: old, Seq: uint64(i + 1), Results: [][]byte{[]byte(answer)}}})
			}
		}
		r.must(record.Command{Ack: &record.Ack{Component: "lamp", Reader: old, Close: &record.Close{}}})
		want(t, r.values(r.Graph.Nodes[lamp].Inbox), "A", "B", "C")
		want(t, r.troubles())
		if r.resumeTenure(old) == nil {
			t.Error("a tenure that has closed is resumed")
		}
		r.accept(r.claimLamp(4))
	}
}

func TestATenureIsNotResumedOnceItsSuccessorHasClaimed(t *testing.T) {
	for _, repeatable := range []bool{false, true} {
		r, old := resumableLamp(t, repeatable)
		r.host.Boot++
		r.replan()
		r.accept(r.claimLamp(4))
		if rejection := r.resumeTenure(old); rejection == nil || rejection.Kind != record.Superseded {
			t.Errorf("the resumption got %v", rejection)
		}
	}
}

package ledger

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

func TestEachAcknowledgementOfARecordIsJudgedByItself(t *testing.T) {
	r := newRig(t)
	effect := r.Graph.Outbox("lamp")
	for _, flows := range [][]judge.StreamProgress{r.Flows, r.speculative.Flows} {
		flows[graph.ErrorStream].Head, flows[graph.ErrorStream].Reader = 5, 9
		flows[effect].Head, flows[effect].Claimed, flows[effect].Reader = 5, 5, 9
	}
	acks := record.Acks{}.Add("gone", 9, 1).Add(shape.Errors, 9, 3).Add(shape.Errors, 8, 4).Add(shape.Errors, 9, 6).Add("lamp", 9, 1).Add(shape.Errors, 9, 2)
	if _, rejection := r.record(acks[:len(acks)-1].Record()); rejection == nil || r.speculative.Flows[graph.ErrorStream].Acked != 0 {
		t.Fatal("a record that was cut short had an effect")
	}
	result, rejection := r.record(acks.Record())
	if rejection != nil {
		t.Fatal(rejection)
	}
	want(t, result.Refused, 0, 2, 3, 4)
	want(t, []uint64{r.Flows[graph.ErrorStream].Acked, r.Flows[effect].Acked}, 3, 0)
}

func TestAReadersLastAcknowledgementsFollowARename(t *testing.T) {
	r := newRig(t)
	r.withOutputs("out", "other")
	r.fill("out", 5)
	r.must(record.Command{OpenReader: &record.OpenReader{Output: "out", Reader: 7}})
	r.withOutputs("new<out", "other")
	result, rejection := r.record(record.Acks{}.Add("out", 7, 2).Add("other", 7, 5).Record())
	r.accept(rejection)
	want(t, result.Refused, 1)
	r.must(record.Command{Ack: &record.Ack{Component: "out", Reader: 7, Seq: 3}})
	want(t, []uint64{r.Flows[r.Graph.Outbox("new")].Acked}, 3)
}

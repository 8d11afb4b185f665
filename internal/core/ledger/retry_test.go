package ledger

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
)

func TestARetriedValueKeepsThePlaceOfItsFirstAttempt(t *testing.T) {
	r := newRig(t)
	r.accept(r.send(r.open("", 1), 1, "a", "b"))
	r.accept(r.step(r.through("a", "b")))
	first, outbox := record.Attempt{Epoch: r.View.Plan.Epoch, Seq: 2}, r.Graph.Outbox("lamp")
	for seq := first.Seq; seq < 5; seq++ {
		tenure := r.View.Tenures["lamp"].ID
		r.must(record.Command{Claim: &record.Claim{Component: "lamp", Tenure: tenure, Seq: seq}})
		r.must(record.Command{Ack: &record.Ack{Component: "lamp", Reader: tenure, Seq: seq, Unsure: []uint64{seq}}})
		r.restart()
		r.replan()
		r.must(record.Command{Settle: &record.Settle{Component: "lamp", First: seq, Last: seq, Verdict: record.Retry}})
		r.restart()
		chunk := r.Read(outbox, seq+1, 1, nil)[0]
		if got := chunk.FirstAttempt(seq + 1); got != first {
			t.Fatalf("as value %d it has the token of %+v, not %+v", seq+1, got, first)
		}
	}
}

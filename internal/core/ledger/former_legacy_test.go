package ledger

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestASourcesFirstNameOutlivesRenamesAndRecoveries(t *testing.T) {
	for _, raised := range []bool{true, false} {
		r := newRig(t)
		r.must(record.Command{Bookmark: &record.Bookmark{Component: "sensor", Tenure: r.View.Tenures["sensor"].ID, Text: new("{}")}})
		first := record.SourceName{Body: r.View.Body.String(), Name: "sensor"}
		rename := func(from, to string) {
			p := program()
			p.Components[sensor].Name, p.Edit = to, &shape.Edit{From: r.View.Program, Exact: true, Was: map[string]string{to: from}}
			r.must(record.Command{Deploy: &record.Deploy{Program: p}})
			r.replan()
		}
		rename("sensor", "under-format-3")
		r.View.Version = 0
		if r.restart(); raised {
			r.must(record.Command{Raise: version.Oldest, Legacy: r.Legacy()})
			rename("under-format-3", "under-format-4")
		}
		for now := range int64(2) {
			testkit.Must(t, r.Refound(record.Found{Founder: view.Member{Name: "heir", Offers: []string{view.Storage}}}, 2+now))
			if got := r.Accounts[sensor].Formerly; got == nil || *got != first {
				t.Fatalf("raised: %v; after %d recoveries it looks for the session of %+v", raised, now+1, got)
			}
		}
	}
}

func TestAnActionUnderWayAtAChangeOfLanguageStillAnswers(t *testing.T) {
	const narrow, wide = "{payload = string}", "{payload = string, stamp = optional(int)}"
	r, p := newRig(t), program()
	p.Components[lamp].Inbox = narrow
	r.must(record.Command{Deploy: &record.Deploy{Program: p}})
	r.replan()
	r.AppendValues(r.Graph.Outbox("lamp"), pack("on"))
	r.restart()
	tenure := r.View.Tenures["lamp"].ID
	r.must(record.Command{Claim: &record.Claim{Component: "lamp", Tenure: tenure, Seq: 1}})

	p.Components[lamp].Inbox = wide
	p.Edit = &shape.Edit{From: r.View.Program, Exact: true, States: map[string]shape.StateEdit{"lamp": {Grown: true, Fill: `{"stamp":3}`}}}
	if changes := r.must(record.Command{Deploy: &record.Deploy{Program: p}}).Changes; len(changes) > 0 {
		t.Errorf("the deploy lists %+v", changes)
	}
	if r.replan(); r.View.Tenures["lamp"].ID == tenure {
		t.Error("the effect goes on with its old types")
	}
	r.must(record.Command{Ack: &record.Ack{Component: "lamp", Reader: tenure, Seq: 1, Inbox: graph.TypeTag(narrow), Results: [][]byte{[]byte("\x02ok")}}})
	want(t, r.values(r.Graph.Nodes[lamp].Inbox), "\x02ok\x01\x06")
}

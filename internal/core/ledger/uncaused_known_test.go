package ledger

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/upgrade-misreads-waiting-action.md
func TestADeployAsksAboutAnActionOfFormat2BehindABacklog(t *testing.T) {
	t.Run("short", func(t *testing.T) { asksBehind(t, 1000) })
	t.Run("long", func(t *testing.T) {
		if !known.Bug(t, "the deploy does not ask") {
			asksBehind(t, 32<<10)
		}
	})
}

// asksBehind retries an old doubt behind 40 new actions of a size.
func asksBehind(t *testing.T, size int) {
	r := newRig(t)
	sender := r.open("", 1)
	_ = r.send(sender, 1, "on")
	_ = r.step(r.through("on"))
	r.FixOrigins() // as the upgrade does
	r.restart()
	tenure := r.View.Tenures["lamp"].ID
	r.must(record.Command{Claim: &record.Claim{Component: "lamp", Tenure: tenure, Seq: 1}})
	r.must(record.Command{Ack: &record.Ack{Component: "lamp", Reader: tenure, Seq: 1, Unsure: []uint64{1}}})
	for i := range uint64(40) {
		want(t, []*record.Rejection{r.send(sender, 2+i, "on"), r.step(r.through(strings.Repeat("x", size) + shape.CauseMark))}, nil, nil)
	}
	r.must(record.Command{Settle: &record.Settle{Component: "lamp", First: 1, Last: 1, Verdict: record.Retry}})
	edited := program()
	edited.Components[lamp].Config = "another URL"
	if _, rejection := DeployCheck(r.speculative, &record.Deploy{Program: edited}, nil); rejection == nil {
		t.Error("the deploy does not ask")
	}
}

package ledger

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/upgrade-misreads-waiting-action.md
func TestADeployAsksAboutAnActionOfFormat2BehindABacklog(t *testing.T) {
	t.Run("short", func(t *testing.T) { asksBehind(t, 1000) })
	t.Run("long", func(t *testing.T) {
		if !known.Bug(t, "the deploy does not ask") {
			asksBehind(t, uncausedBytes/32)
		}
	})
}

// asksBehind retries an old doubt behind 40 new actions of a size.
func asksBehind(t *testing.T, size int) {
	r := newRig(t)
	sender := r.open("", 1)
	_ = r.send(sender, 1, "on")
	_ = r.step(r.through("on"))
	r.fixOrigins() // as the upgrade does
	r.restart()
	tenure := r.View.Tenures["lamp"].ID
	r.must(Command{Claim: &Claim{Component: "lamp", Tenure: tenure, Seq: 1}})
	r.must(Command{Ack: &Ack{Component: "lamp", Reader: tenure, Seq: 1, Unsure: []uint64{1}}})
	for i := range uint64(40) {
		want(t, []*Rejection{r.send(sender, 2+i, "on"), r.step(r.through(strings.Repeat("x", size) + shape.CauseMark))}, nil, nil)
	}
	r.must(Command{Settle: &Settle{Component: "lamp", First: 1, Last: 1, Verdict: Retry}})
	edited := program()
	edited.Components[lamp].Config = "another URL"
	if _, rejection := r.speculative.CheckDeploy(&Deploy{Program: edited}, nil); rejection == nil {
		t.Error("the deploy does not ask")
	}
}

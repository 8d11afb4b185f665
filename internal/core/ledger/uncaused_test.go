package ledger

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
)

func TestADeployAsksBeforeItEditsAnEffectWithActionsOfFormat2(t *testing.T) {
	edited, retyped, other := program(), program(), program()
	edited.Components[lamp].Config = "another URL"
	retyped.Components[count].Ports = []shape.Port{{Type: "optional(string)"}}
	other.Components[count].Config = "another sum"
	for _, bare := range []bool{true, false} {
		r := newRig(t)
		if !bare {
			r.upgradeFromFormat2()
		}
		_ = r.send(r.open("", 1), 1, "on")
		_ = r.step(r.through("on"))
		if bare {
			r.upgradeFromFormat2()
		}
		asks := func(p *shape.Program, confirmed ...string) bool {
			_, rejection := DeployCheck(r.speculative, &record.Deploy{Program: p, Discard: confirmed}, nil)
			return rejection != nil
		}
		expect := func(asked bool) {
			t.Helper()
			want(t, []bool{asks(edited), asks(retyped), asks(other), asks(edited, "lamp")}, asked, asked, false, false)
		}
		expect(bare)
		tenure := r.View.Tenures["lamp"].ID
		r.must(record.Command{Claim: &record.Claim{Component: "lamp", Tenure: tenure, Seq: 1}})
		r.must(record.Command{Ack: &record.Ack{Component: "lamp", Reader: tenure, Seq: 1, Unsure: []uint64{1}}})
		expect(bare)
		r.must(record.Command{Settle: &record.Settle{Component: "lamp", First: 1, Last: 1, Verdict: record.Done}})
		expect(false)
	}
}

func (r *rig) upgradeFromFormat2() {
	r.FixOrigins()
	r.View.Version = 0
	r.restart()
	r.must(record.Command{Raise: version.Oldest, Legacy: r.Legacy()})
	r.restart()
}

func TestADeployAsksAboutAnActionOfFormat2BehindABacklog(t *testing.T) {
	r := newRig(t)
	sender := r.open("", 1)
	_ = r.send(sender, 1, "on")
	_ = r.step(r.through("on"))
	r.upgradeFromFormat2()
	tenure := r.View.Tenures["lamp"].ID
	r.must(record.Command{Claim: &record.Claim{Component: "lamp", Tenure: tenure, Seq: 1}})
	r.must(record.Command{Ack: &record.Ack{Component: "lamp", Reader: tenure, Seq: 1, Unsure: []uint64{1}}})
	for i := range uint64(40) {
		want(t, []*record.Rejection{r.send(sender, 2+i, "on"), r.step(r.through(strings.Repeat("x", 32<<10)))}, nil, nil)
	}
	r.must(record.Command{Settle: &record.Settle{Component: "lamp", First: 1, Last: 1, Verdict: record.Retry}})
	edited := program()
	edited.Components[lamp].Config = "another URL"
	if _, rejection := DeployCheck(r.speculative, &record.Deploy{Program: edited}, nil); rejection == nil {
		t.Error("the deploy does not ask")
	}
}

// DeployCheck is preview.CheckDeploy, which this package cannot import.
var DeployCheck func(*Speculative, *record.Deploy, [][]string) (record.Result, *record.Rejection)

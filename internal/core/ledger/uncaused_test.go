package ledger

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

func TestADeployAsksBeforeItEditsAnEffectWithActionsOfFormat2(t *testing.T) {
	edited, retyped, other := program(), program(), program()
	edited.Components[lamp].Config = "another URL"
	retyped.Components[count].Ports = []shape.Port{{Type: "optional(string)"}}
	other.Components[count].Config = "another sum"
	for order, bare := range map[string]bool{"on": true, "on" + shape.CauseMark: false} {
		r := newRig(t)
		_ = r.send(r.open("", 1), 1, order)
		_ = r.step(r.through(order))
		r.FixOrigins() // as the upgrade does
		r.restart()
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

// DeployCheck is preview.CheckDeploy, which this package cannot import.
var DeployCheck func(*Speculative, *record.Deploy, [][]string) (record.Result, *record.Rejection)

package ledger

import (
	"testing"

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
		r.fixOrigins() // as the upgrade does
		r.restart()
		asks := func(p *shape.Program, confirmed ...string) bool {
			_, rejection := r.speculative.CheckDeploy(&Deploy{Program: p, Discard: confirmed}, nil)
			return rejection != nil
		}
		expect := func(asked bool) {
			t.Helper()
			want(t, []bool{asks(edited), asks(retyped), asks(other), asks(edited, "lamp")}, asked, asked, false, false)
		}
		expect(bare)
		tenure := r.View.Tenures["lamp"].ID
		r.must(Command{Claim: &Claim{Component: "lamp", Tenure: tenure, Seq: 1}})
		r.must(Command{Ack: &Ack{Component: "lamp", Reader: tenure, Seq: 1, Unsure: []uint64{1}}})
		expect(bare)
		r.must(Command{Settle: &Settle{Component: "lamp", First: 1, Last: 1, Verdict: Done}})
		expect(false)
	}
}

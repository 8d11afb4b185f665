package briefing

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

func TestOnlyAQuestionAboutAComponentOfTheProgramIsAnswered(t *testing.T) {
	member, _ := coretest.Holder(t)
	saved := member.Saved()
	input := shape.Component{Name: "in", Kind: "input", Edge: shape.Input, Inbox: "int", Ports: []shape.Port{{Type: "int"}}}
	deploy := saved.Encode(record.Command{Deploy: &record.Deploy{Program: &shape.Program{Components: []shape.Component{input}}}})
	saved.Apply(saved.Index+1, 1, wire.AppendBytes(record.BeginEntry(nil, 1, 0), deploy), func(_ record.Result, rejection *record.Rejection) {
		if rejection != nil {
			t.Fatal(rejection)
		}
	})
	source := Source{Saved: saved, Speculative: ledger.NewSpeculative(saved, 1)}
	for _, about := range []uint64{AboutValues, AboutTimers, AboutKeys} {
		for c := range uint64(2) {
			question := wire.AppendUints(nil, about, c)
			if about != AboutValues {
				question = wire.AppendBytes(question, "")
			}
			answer, ok := source.Answer(question)
			if in := wire.NewReader(answer); ok != (c == 0) || ok && in.Uint() != about {
				t.Errorf("question %d about component %d gets %x and %v", about, c, answer, ok)
			}
		}
	}
}

package ledger

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

func TestASendNeverOvertakesTheOneThatItFollows(t *testing.T) {
	r := newRig(t)
	id := r.must(record.Command{OpenSender: &record.OpenSender{Input: "in"}}).Sender.ID
	follow := func(after, first uint64, value string) *record.Rejection {
		_, rejection := r.record(record.Send{Sender: id, TypeTag: graph.TypeTag("string"), After: after, First: first, Count: 1, Values: pack(value)}.Append(nil))
		return rejection
	}
	if early := follow(1, 3, "c"); early == nil || early.Kind != record.Early {
		t.Fatalf("an early send got the verdict %v", early)
	}
	if itself := follow(1, 1, "a"); itself == nil || itself.Kind != record.Invalid {
		t.Fatalf("a send that follows itself got the verdict %v", itself)
	}
	// Value 2 was given up, and the last send is a repeat.
	for _, rejection := range []*record.Rejection{follow(0, 1, "a"), follow(1, 3, "c"), follow(3, 4, "d"), follow(1, 3, "c")} {
		if rejection != nil {
			t.Fatal(rejection)
		}
	}
	got, lost := r.values(r.Graph.Nodes[in].Inbox), r.Senders[id].LostAmong(1, 4)
	if !slices.Equal(got, []string{"a", "c", "d"}) || !slices.Equal(lost, []record.Range{{First: 2, Last: 2}}) {
		t.Errorf("the inbox holds %q, and %v were skipped", got, lost)
	}
}

func TestASenderWhoseInputGaveUpItsNameDoesNotStartAgain(t *testing.T) {
	r := newRig(t)
	r.accept(r.send(r.open("file", 1), 1, "a"))
	deploy := func(name, former string) {
		p := program()
		p.Components[in].Name, p.Components[in].RenamedFrom = name, former
		p.Edit = &shape.Edit{From: r.View.Program, Spends: true}
		r.must(record.Command{Deploy: &record.Deploy{Program: p, Discard: []string{"in", "trial", "count"}}})
	}
	deploy("trial", "")
	deploy("in", "trial")
	if result, rejection := r.command(record.Command{OpenSender: &record.OpenSender{Input: "in", Name: "file", Nonce: 2}}); rejection == nil {
		t.Errorf("it goes on from %d", result.Sender.Cursor)
	}
}

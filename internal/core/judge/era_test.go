package judge

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

func TestSendersShareTheirLongFormerTypes(t *testing.T) {
	typeOf := func(n int) string { return fmt.Sprint(strings.Repeat("f", maxSharedEraBytes/3), n) }
	b := &Metadata{Senders: map[uint64]*KnownSender{}}
	deploy := func(n int, recalls bool) {
		next, err := graph.Decode(graph.EncodeProgram(&shape.Program{Components: []shape.Component{
			{Name: "in", Kind: "input", Edge: shape.Input, Inbox: typeOf(n), Ports: []shape.Port{{Type: "string"}}},
		}}))
		if err != nil {
			t.Fatal(err)
		}
		for _, s := range b.Senders {
			s.Cursor++
		}
		if b.Graph != nil {
			b.retypeDigests(&Carry{Graph: next, Edit: &shape.Edit{Recalls: recalls}})
		}
		b.Graph = next
	}
	deploy(0, true)
	for id := range uint64(5) {
		b.Senders[id] = &KnownSender{Sender: record.Sender{Input: "in", Digest: &record.Digest{TypeTag: graph.TypeTag(typeOf(0))}}}
	}
	for n := 1; n <= 3; n++ { // the last finds no room
		deploy(n, true)
	}
	for _, s := range b.Senders {
		d := b.told(s).Digest
		if len(d.Eras) != 2 || d.Eras[0].Type != typeOf(0) || d.Eras[1].Type != typeOf(1) || d.TypeTag != graph.TypeTag(typeOf(2)) || s.Digest.Eras[0].Type != "" {
			t.Fatalf("a sender is told of %d eras, and holds %d bytes of the first", len(d.Eras), len(s.Digest.Eras[0].Type))
		}
	}
	b.Senders = map[uint64]*KnownSender{9: {Sender: record.Sender{Input: "in", Digest: &record.Digest{TypeTag: graph.TypeTag(typeOf(3))}}}}
	if deploy(4, false); b.FormerTypes != nil || b.Senders[9].Digest.Eras != nil {
		t.Errorf("%d types are kept for senders that are gone, or by a deploy that does not recall", len(b.FormerTypes))
	}
}

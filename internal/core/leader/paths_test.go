package leader

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

func TestOnlyInputsThatFeedAHostWithoutTimeAreSlowed(t *testing.T) {
	l, _ := looped(coretest.LedgerWithValues(t))
	readers := []shape.Component{{Kind: "map"}, {Kind: "map"}, {Kind: "wasm"}, {Kind: "own", Needs: []string{"kind:own"}}, {Kind: "map"}}
	const behind, keepingUp, unplaced = 0, 1, 4
	ports, program := []shape.Port{{Type: "int"}}, &shape.Program{}
	for i, reader := range readers {
		name := string(rune('a' + i))
		reader.Name, reader.From, reader.Ports = name+"_reader", []shape.Link{{Component: 2 * i}}, ports
		program.Components = append(program.Components, shape.Component{Name: name, Kind: "input", Edge: shape.Input, Inbox: "int", Ports: ports}, reader)
	}
	if _, rejection := l.speculative.Apply(l.speculative.Encode(ledger.Command{Deploy: &ledger.Deploy{Program: program, Discard: []string{"in"}}})); rejection != nil {
		t.Fatal(rejection)
	}
	plan := &l.speculative.View.Plan
	plan.Hosts, plan.Placement = []ledger.Host{{Member: 1}}, []byte{1, 1, 1, 1, 1, 1, 1, 1, 1, 1}
	plan.Placement[2*unplaced+1], plan.Program = 0, l.speculative.Graph.Hash
	for range 5 {
		l.member.Now += timing.QueueTime / 2
		l.pollPaths()
		for i := range readers {
			l.speculative.Flows[l.speculative.Graph.Nodes[2*i].Out].Head += 1000
		}
		l.speculative.Cursors[l.speculative.Graph.Nodes[2*keepingUp+1].In] += 1000
	}
	for i := range readers {
		if reason := l.slowed(2*i, 100); (reason != "") != (i == behind) {
			t.Errorf("input %d is slowed for %q", i, reason)
		}
	}
	if l.slowed(2*behind, 1) != "" {
		t.Error("a lone value has to wait")
	}
}

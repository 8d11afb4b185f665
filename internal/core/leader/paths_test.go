package leader

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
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
	if _, rejection := l.speculative.Apply(l.speculative.Encode(record.Command{Deploy: &record.Deploy{Program: program, Discard: []string{"in"}}})); rejection != nil {
		t.Fatal(rejection)
	}
	plan := &l.speculative.View.Plan
	plan.Hosts, plan.Placement = []view.Host{{Member: 1}}, []byte{1, 1, 1, 1, 1, 1, 1, 1, 1, 1}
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

func TestAnOldBacklogThatMovesOnDoesNotShutTheInput(t *testing.T) {
	l, _ := looped(coretest.LedgerWithValues(t))
	ports := []shape.Port{{Type: "int"}}
	program := &shape.Program{Components: []shape.Component{
		{Name: "a", Kind: "input", Edge: shape.Input, Inbox: "int", Ports: ports},
		{Name: "quick", Kind: "map", From: []shape.Link{{Component: 0}}, Ports: ports},
		{Name: "slow", Kind: "map", From: []shape.Link{{Component: 1}}, Ports: ports},
	}}
	tip := l.speculative
	if _, rejection := tip.Apply(tip.Encode(record.Command{Deploy: &record.Deploy{Program: program, Discard: []string{"in"}}})); rejection != nil {
		t.Fatal(rejection)
	}
	plan, nodes := &tip.View.Plan, tip.Graph.Nodes
	plan.Hosts, plan.Placement, plan.Program = []view.Host{{Member: 1}}, []byte{1, 1, 1}, tip.Graph.Hash
	tip.Flows[nodes[0].Out].Head += 100_000
	for review := range 200 {
		l.member.Now += timing.QueueTime / 2
		if l.pollPaths(); review > 0 && l.slowed(0, 100) != "" {
			t.Fatalf("the input is shut at review %d", review)
		}
		moved := min(1000, tip.Flows[nodes[0].Out].Head-tip.Cursors[nodes[1].In])
		tip.Cursors[nodes[1].In] += moved
		tip.Flows[nodes[1].Out].Head += moved
		tip.Cursors[nodes[2].In] += 100
	}
}

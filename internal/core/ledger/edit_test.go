package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// withOptionalLamp renames the lamp and widens its outbox, which puts a 1 before each value.
func withOptionalLamp() *shape.Program {
	p := program()
	p.Components[lamp].Name, p.Components[lamp].RenamedFrom, p.Components[lamp].Outbox = "light", "lamp", "optional(string)"
	return p
}

func TestWaitingAndDoubtedValuesWiden(t *testing.T) {
	r := newRig(t)
	a, b := "\x01a", "\x01b"
	if r.send(r.open("", 1), 1, a, b) != nil || r.step(r.through(a, b)) != nil {
		t.Fatal("rejected")
	}
	r.must(record.Command{Claim: &record.Claim{Component: "lamp", Tenure: r.View.Tenures["lamp"].ID, Seq: 1}})
	r.host.Boot++
	r.replan()
	r.must(record.Command{Deploy: &record.Deploy{Program: withOptionalLamp()}})
	r.restart()
	r.must(record.Command{Settle: &record.Settle{Component: "light", First: 1, Last: 1, Verdict: record.Retry}})
	want(t, r.values(r.Graph.Outbox("light")), "\x01"+b, "\x01"+a)
}

func TestTheBareLinesThatWaitInAFileAreKept(t *testing.T) {
	r, p := newRig(t), program()
	p.Components[lamp].Kind, p.Components[lamp].Outbox = "file", "string"
	r.must(record.Command{Deploy: &record.Deploy{Program: p}})
	r.replan()
	if r.send(r.open("", 1), 1, "\x01a") != nil || r.step(r.through("\x01a")) != nil {
		t.Fatal("rejected")
	}
	p.Components[lamp].Outbox = "{line = string, request = optional(bytes)}"
	r.must(record.Command{Deploy: &record.Deploy{Program: p}})
	r.restart()
	want(t, r.values(r.Graph.Outbox("lamp")), "\x01a\x00")
}

func TestADeployOfFormat1IsJudgedAsItWas(t *testing.T) {
	r := newRig(t)
	if r.send(r.open("", 1), 1, "a") != nil || r.step(r.through("a")) != nil {
		t.Fatal("rejected")
	}
	wider := program()
	wider.Components[lamp].Outbox = "optional(string)"
	text := graph.EncodeProgram(wider)
	command := record.Command{Prev: r.View.Head, Deploy: &record.Deploy{Hash: ident.Sum(text), Discard: []string{"lamp"}}}
	if _, rejection := r.record(append(wire.AppendBytes([]byte{record.KindCommand}, wire.MustJSON(command)), text...)); rejection != nil {
		t.Fatal(rejection)
	}
	want(t, r.values(r.Graph.Outbox("lamp")))
}

func TestAnEditOfAnotherProgramIsRejected(t *testing.T) {
	late := withOptionalLamp()
	late.Edit = &shape.Edit{From: ident.Sum([]byte("another"))}
	if _, rejection := newRig(t).command(record.Command{Deploy: &record.Deploy{Program: late}}); rejection != record.ErrOvertaken {
		t.Fatalf("got %v", rejection)
	}
}

func TestOnlyTheLatestProgramsAreKept(t *testing.T) {
	r := newRig(t)
	first := r.View.Program
	for _, n := range append(slices.Repeat([]int{1, 2}, keptPrograms), 1) {
		p := program()
		p.Filename = fmt.Sprint(n)
		r.must(record.Command{Deploy: &record.Deploy{Program: p}})
	}
	if r.restart(); len(r.Versions()) != 3 || ident.Sum(r.SourceOf(first)) != first {
		t.Fatalf("going to and fro left %v", r.Versions())
	}
	for n := range keptPrograms {
		p := program()
		p.Filename = fmt.Sprint("later", n)
		r.must(record.Command{Deploy: &record.Deploy{Program: p}})
	}
	if len(r.Versions()) != keptPrograms+1 || r.SourceOf(first) != nil {
		t.Fatalf("the Body keeps %v", r.Versions())
	}
}

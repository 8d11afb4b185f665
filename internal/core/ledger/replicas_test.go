package ledger

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// follower is a replica that gets the rig's entries, and checkpoints, restarts and is copied in its own time.
type follower struct {
	*Ledger
	disk    testkit.Memory
	writing *Checkpoint
}

// randomBody is a leader that makes random records, and its followers.
type randomBody struct {
	*rig
	random    *rand.Rand
	followers []*follower
	entries   [][]byte // from index base+1
	base      uint64
	programs  []*shape.Program
	nonce     uint64
	spends    bool
}

// randomProgram has up to three paths of an input, a fold and an output. Inputs take names that others have had.
func (b *randomBody) randomProgram() *shape.Program {
	recalls := b.spends && b.View.Height%2 == 0 // holders also replay deploys that have only Spends
	port, p := []shape.Port{{Type: "string"}}, &shape.Program{Edit: &shape.Edit{From: b.View.Program, Spends: b.spends, Recalls: recalls, States: map[string]shape.StateEdit{}}}
	names := []string{"a", "b", "c", "d"}
	b.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	for path := range 1 + b.random.IntN(3) {
		input, fold := shape.Component{Name: names[path], Kind: "input", Edge: shape.Input, Inbox: "string", Ports: port}, fmt.Sprint("fold", path)
		if _, exists := b.Graph.Index(input.Name); !exists && path == 0 {
			input.RenamedFrom = names[3]
		}
		at := len(p.Components)
		p.Components = append(p.Components, input,
			shape.Component{Name: fold, Kind: "fold", State: "int", From: []shape.Link{{Component: at}}, Ports: port},
			shape.Component{
				Name: fmt.Sprint("out", path), Kind: "output", Edge: shape.Output, Outbox: "string", From: []shape.Link{{Component: at + 1}},
				KeepCount: b.random.Uint64N(3) * 20, KeepFor: time.Duration(b.random.IntN(3)) * time.Minute,
			})
		p.Edit.States[fold] = shape.StateEdit{Converted: b.random.IntN(2) == 0, Type: "int"}
	}
	return p
}

func (b *randomBody) propose(rec []byte) (record.Result, bool) {
	result, rejection := b.record(rec)
	if rejection == nil {
		b.entries = append(b.entries, wire.AppendBytes(record.BeginEntry(nil, b.speculative.Time, 0), rec))
	}
	return result, rejection == nil
}

func (b *randomBody) order(c record.Command) record.Result {
	result, _ := b.propose(b.speculative.Encode(c))
	return result
}

func (b *randomBody) deploy(p *shape.Program) {
	var all []string
	for _, component := range b.Graph.Components {
		all = append(all, component.Name)
	}
	p.Edit.From = b.View.Program
	b.programs = append(b.programs, p)
	b.order(record.Command{Deploy: &record.Deploy{Program: p, Discard: all}})
	b.order(record.Command{Plan: &view.Plan{
		Epoch: b.View.Plan.Epoch + 1, Term: b.term, Program: b.View.Program, Hosts: []view.Host{b.host}, Placement: bytes.Repeat([]byte{1}, len(b.Graph.Nodes)),
	}})
}

func (b *randomBody) lead() {
	path := 3 * b.random.IntN(len(b.Graph.Components)/3)
	input, out := b.Graph.Components[path].Name, b.Graph.Components[path+2].Name
	b.speculative.Time += b.random.Int64N(int64(10 * time.Second))
	switch b.random.IntN(12) {
	case 0:
		b.deploy(b.randomProgram())
	case 1:
		b.deploy(b.programs[len(b.programs)-1-b.random.IntN(min(4, len(b.programs)))])
	case 2:
		b.nonce++
		b.order(record.Command{OpenSender: &record.OpenSender{Input: input, Name: "meter", Nonce: b.nonce}})
	case 3:
		b.order(record.Command{OpenReader: &record.OpenReader{Output: out, Reader: 1, After: new(b.random.Uint64N(b.Flows[b.Graph.Outbox(out)].Head + 1))}})
	case 4:
		stream := b.Graph.Outbox(out)
		b.order(record.Command{Expire: []record.Expiry{{Flow: b.Flows[stream].ID, Through: b.Outlived(stream, b.Time)}}})
	case 5, 6, 7:
		if ids := slices.Sorted(maps.Keys(b.Senders)); len(ids) > 0 {
			sender := b.Senders[ids[b.random.IntN(len(ids))]]
			b.propose(sendRecord(sender.ID, sender.Cursor+1, fmt.Sprint(b.Index), "x"))
		}
	default:
		b.work(path)
	}
}

// work takes what waits at an input to its output. It writes enough state for indexing to take several slices.
func (b *randomBody) work(path int) {
	first := b.Graph.Nodes[path]
	waiting := int(b.Flows[first.Inbox].Head - b.Cursors[first.In])
	s := &record.Step{Epoch: b.View.Plan.Epoch, Host: b.host, Version: b.HostVersions[0][0]}
	s.Parts = []record.Part{{Component: path + 1, Bytes: 1, StateWrites: pack(fmt.Sprint(b.random.IntN(4)), strings.Repeat("s", sliceBytes/2)+fmt.Sprint(b.Index))}}
	for c := path; c < path+3 && waiting > 0; c++ {
		s.Takes = append(s.Takes, record.Take{Edge: b.Graph.Nodes[c].In, Count: waiting})
		s.Emissions = append(s.Emissions, record.Emission{Stream: b.Graph.Nodes[c].Out, Count: waiting})
	}
	if waiting > 0 {
		s.Emissions[2].Written, s.Emissions[2].Values = waiting, pack(slices.Repeat([]string{fmt.Sprint(b.Index)}, waiting)...)
	}
	b.propose(s.Append(nil))
}

func (b *randomBody) follow(f *follower, through uint64) {
	for f.Index < through {
		f.Apply(f.Index+1, b.term, b.entries[f.Index-b.base], func(_ record.Result, rejection *record.Rejection) {
			if rejection != nil {
				b.Fatalf("a follower rejects entry %d: %v", f.Index, rejection)
			}
		})
	}
}

func (b *randomBody) reopen(f *follower, disk testkit.Memory) {
	var err error
	f.disk, f.writing = disk, nil
	f.Ledger, err = Open(disk, 0)
	testkit.Must(b, err)
}

func (b *randomBody) disturb(f *follower) {
	switch b.random.IntN(24) {
	case 0, 1:
		if f.writing == nil {
			f.writing = f.BeginCheckpoint()
		} else {
			testkit.Must(b, f.writing.Write(f.disk))
			f.EndCheckpoint(f.writing)
			f.writing = nil
		}
	case 2:
		b.reopen(f, f.disk)
	case 3:
		b.reopen(f, maps.Clone(b.followers[b.random.IntN(len(b.followers))].disk))
	case 4:
		f.Tidy()
	case 5, 6, 7, 8:
		f.PrepareReads()
	default:
		b.follow(f, f.Index+b.random.Uint64N(b.Index-f.Index+1))
	}
}

// answers is all that can be asked of a ledger. State comes last, since reading it finishes the indexing.
func answers(l *Ledger) map[string]string {
	all := map[string]string{}
	say := func(what string, answer any) { all[what] += string(wire.MustJSON(answer)) }
	say("metadata", &l.Metadata)
	say("versions", l.Versions())
	for _, version := range l.Versions() {
		say("sources", l.SourceOf(version.Hash))
	}
	say("handover", l.Handover())
	say("history", l.History())
	say("troubles", l.Troubles())
	for c := range l.Accounts {
		say("layouts", l.Layouts(c))
	}
	for stream := range l.Flows {
		say("values", (&rig{Ledger: l}).values(stream))
	}
	for c := range l.Accounts {
		say("state", l.AllState(c))
	}
	return all
}

func TestLedgersWithOneLogAnswerAlike(t *testing.T) {
	testkit.Long(t)
	for run := range uint64(80) {
		seed, spends := run/2, run%2 == 1 // holders still replay deploys from before Edit.Spends
		if !spends && testkit.Short() {
			continue
		}
		t.Run(fmt.Sprint(seed, spends), func(t *testing.T) {
			t.Parallel()
			b := &randomBody{rig: newRig(t), random: rand.New(rand.NewPCG(seed, 0)), spends: spends}
			b.restart()
			b.base = b.Index
			for range 3 {
				f := &follower{}
				b.reopen(f, maps.Clone(b.disk))
				b.followers = append(b.followers, f)
			}
			b.deploy(b.randomProgram())
			for round := range 300 {
				b.lead()
				f := b.followers[b.random.IntN(len(b.followers))]
				if b.disturb(f); round%25 != 24 {
					continue
				}
				b.follow(f, b.Index)
				for range b.random.IntN(4) {
					f.PrepareReads()
				}
				got := answers(f.Ledger)
				for what, wanted := range answers(b.Ledger) {
					if got[what] != wanted {
						t.Fatalf("at entry %d a follower has the %s\n%.2000s\nand the leader\n%.2000s", b.Index, what, got[what], wanted)
					}
				}
			}
		})
	}
}

func TestARollbackOverARenameSendsToTheRightInput(t *testing.T) {
	r := newRig(t)
	deploy := func(inputs ...shape.Component) {
		for i := range inputs {
			inputs[i].Kind, inputs[i].Edge, inputs[i].Inbox, inputs[i].Ports = "input", shape.Input, "string", []shape.Port{{Type: "string"}}
		}
		r.must(record.Command{Deploy: &record.Deploy{Program: &shape.Program{Components: inputs}, Discard: []string{"in", "live"}}})
	}
	deploy(shape.Component{Name: "in"}, shape.Component{Name: "live"})
	sender := r.open("meter", 1)
	r.accept(r.send(sender, 1, "first"))
	deploy(shape.Component{Name: "in"})
	deploy(shape.Component{Name: "live", RenamedFrom: "in"})
	deploy(shape.Component{Name: "in"}, shape.Component{Name: "live"})
	r.accept(r.send(sender, 2, "second"))
	c, _ := r.Graph.Index(r.Senders[sender].Input)
	want(t, r.values(r.Graph.Nodes[c].Inbox), "first", "second")
}

func TestALongerKeepBringsNothingBackOnAHolderThatReplays(t *testing.T) {
	r := newRig(t)
	keep := func(age time.Duration) {
		p := program()
		p.Components[lamp] = shape.Component{Name: "lamp", Kind: "output", Edge: shape.Output, Outbox: "string", From: []shape.Link{{Component: count}}, KeepFor: age}
		r.must(record.Command{Deploy: &record.Deploy{Program: p}})
		r.replan()
	}
	keep(time.Second)
	out := r.Graph.Outbox("lamp")
	r.accept(r.send(r.open("", 1), 1, "old"))
	r.accept(r.step(r.through("old")))
	r.speculative.Time += int64(time.Hour)
	r.must(record.Command{Barrier: &struct{}{}})
	r.restart()
	want(t, r.values(out), "old") // a checkpoint decides nothing
	r.must(record.Command{Expire: []record.Expiry{{Flow: r.Flows[out].ID, Through: r.Outlived(out, r.Time)}}})
	keep(24 * time.Hour)
	want(t, r.values(out))
	want(t, []uint64{r.Flows[out].Acked}, 0)
}

func TestAnotherStateShowsAtTheNextPlan(t *testing.T) {
	r := newRig(t)
	r.restart()
	other, err := Open(maps.Clone(r.disk), 0)
	testkit.Must(t, err)
	other.Flows[other.Graph.Nodes[in].Inbox].Head++
	plan := r.View.Plan
	plan.Epoch++
	other.Apply(other.Index+1, r.term, wire.AppendBytes(record.BeginEntry(nil, r.Time, 0), r.speculative.Encode(record.Command{Plan: &plan})), func(record.Result, *record.Rejection) {})
	if other.Dissent.Index != other.Index || other.View.Plan.Epoch == plan.Epoch {
		t.Errorf("the dissent is %+v in epoch %d", other.Dissent, other.View.Plan.Epoch)
	}
}

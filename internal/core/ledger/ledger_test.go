package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

func TestTheFenceRejectsAndChangesNothing(t *testing.T) {
	for name, spoil := range map[string]func(*rig, *record.Step){
		"an ended epoch": func(r *rig, _ *record.Step) { r.replan() },
		"another term":   func(r *rig, _ *record.Step) { r.speculative = NewSpeculative(r.Ledger, r.term+1) },
		"a replaced program": func(r *rig, _ *record.Step) {
			p := program()
			p.Name = "new"
			r.must(record.Command{Deploy: &record.Deploy{Program: p}})
		},
		"another boot":    func(_ *rig, s *record.Step) { s.Host.Boot++ },
		"another member":  func(_ *rig, s *record.Step) { s.Host.Member++ },
		"another version": func(_ *rig, s *record.Step) { s.Version++ },
		"a start before a step of the last epoch": func(r *rig, s *record.Step) {
			r.accept(r.step(r.through("a")))
			r.replan()
			s.Epoch++
		},
		"a repeat": func(r *rig, s *record.Step) {
			if rejection := r.step(s); rejection != nil {
				r.Fatal(rejection)
			}
		},
		"values that do not exist": func(_ *rig, s *record.Step) { s.Takes[in].Count = 3 },
		"dropping a needed value":  func(_ *rig, s *record.Step) { s.Takes[lamp].Count = 0 },
		"a write placed elsewhere": func(r *rig, s *record.Step) { r.moveAway(sensor, s); s.Parts[count].Component = sensor },
		"a take placed elsewhere": func(r *rig, s *record.Step) {
			r.moveAway(lamp, s)
			s.Parts, s.Emissions = s.Parts[:lamp], s.Emissions[:lamp]
		},
		"an emission placed elsewhere": func(r *rig, s *record.Step) {
			r.moveAway(sensor, s)
			s.Emissions[in].Stream = r.Graph.Nodes[sensor].Out
		},
		"a write cut short": func(_ *rig, s *record.Step) { s.Parts[count].StateWrites = []byte{1, 'k', 5} },
		"a pass to a reader placed elsewhere": func(r *rig, s *record.Step) {
			r.moveAway(lamp, s)
			*s = record.Step{Epoch: s.Epoch, Host: s.Host, Passes: []record.Pass{{Stream: r.Graph.Nodes[count].Out, Count: 1}}}
		},
		"a pass out of the Body": func(r *rig, s *record.Step) { s.Passes = []record.Pass{{Stream: r.Graph.Nodes[lamp].Outbox, Count: 1}} },
		"a pass into an inbox": func(r *rig, s *record.Step) {
			s.Passes = []record.Pass{{Stream: r.Graph.Nodes[sensor].Inbox, Count: 1}}
		},
		"a pass that overtakes a value": func(r *rig, s *record.Step) {
			port := r.Graph.Nodes[in].Out
			r.accept(r.step(&record.Step{Epoch: s.Epoch, Host: s.Host, Emissions: []record.Emission{{Stream: port, Count: 1, Written: 1, Values: pack("x")}}}))
			*s = record.Step{Epoch: s.Epoch, Host: s.Host, Version: 1, Passes: []record.Pass{{Stream: port, Count: 1}}}
		},
		"a miscounted emission": func(_ *rig, s *record.Step) { s.Emissions[lamp].Values = pack("x", "y") },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			_ = r.send(r.open("", 1), 1, "a", "b")
			step := r.through("a")
			spoil(r, step)
			before := wire.MustJSON(&r.speculative.Metadata)
			if r.step(step) == nil {
				t.Fatal("the step was accepted")
			}
			if !bytes.Equal(before, wire.MustJSON(&r.speculative.Metadata)) {
				t.Fatal("the rejected step changed the books")
			}
		})
	}
}

// moveAway opens an epoch, for a step, in which another host has one component.
func (r *rig) moveAway(c int, s *record.Step) {
	placement := bytes.Repeat([]byte{1}, len(r.Graph.Nodes))
	placement[c] = 2
	s.Epoch++
	r.must(record.Command{Plan: &view.Plan{Epoch: s.Epoch, Term: r.term, Program: r.View.Program, Hosts: []view.Host{r.host, {Member: 1, Boot: 99}}, Placement: placement}})
}

func TestAPassMovesAStreamAndAllItsReaders(t *testing.T) {
	r := newRig(t)
	r.accept(r.send(r.open("", 1), 1, "a", "b"))
	s := r.through("a", "b")
	s.Parts, s.Takes, s.Emissions = s.Parts[count:lamp], s.Takes[:count], s.Emissions[lamp:]
	s.Passes = []record.Pass{{Stream: r.Graph.Nodes[in].Out, Count: 2}, {Stream: r.Graph.Nodes[count].Out, Count: 1}, {Stream: r.Graph.Nodes[count].Out, Count: 1}}
	r.accept(r.step(s))
	for _, name := range []string{"in", "count", "lamp"} {
		if traffic := r.Traffic()[name]; traffic.In != 2 || traffic.Out != 2 || traffic.Waiting != 0 {
			t.Errorf("%s has %+v", name, traffic)
		}
	}
}

func TestARejectedRecordInTheLogVoidsTheEpoch(t *testing.T) {
	r := newRig(t)
	_ = r.send(r.open("", 1), 1, "a")
	r.Apply(r.Index+1, r.term, wire.AppendBytes(record.BeginEntry(nil, 1, 0), sendRecord(999, 1, "ghost")), func(record.Result, *record.Rejection) {})
	r.speculative = NewSpeculative(r.Ledger, r.term)
	if r.step(r.through("a")) == nil {
		t.Fatal("a step counted after the leader had run ahead on a ghost")
	}
	r.replan()
	if rejection := r.step(r.through("a")); rejection != nil {
		t.Fatal(rejection)
	}
}

func TestASenderHasOneCursor(t *testing.T) {
	r := newRig(t)
	first := r.open("file", 1)
	for _, rejection := range []*record.Rejection{r.send(first, 1, "a", "b"), r.send(first, 2, "b", "c"), r.send(first, 6, "f"), r.send(first, 4, "d")} {
		if rejection != nil {
			t.Fatal(rejection)
		}
	}
	r.restart()
	want(t, r.values(r.Graph.Nodes[in].Inbox), "a", "b", "c", "f")
	want(t, r.Senders[first].LostAmong(1, 6), record.Range{First: 4, Last: 5})

	second := r.open("file", 2)
	if r.open("file", 2) != second || r.Senders[second].Cursor != 6 {
		t.Fatalf("reopening gave %+v", r.Senders[second])
	}
	if rejection := r.send(first, 7, "late"); rejection == nil || rejection.Kind != record.Superseded {
		t.Fatalf("the earlier run was let in: %v", rejection)
	}
}

func TestASendersIDCannotBeGuessedFromAnother(t *testing.T) {
	r := newRig(t)
	theirs, mine := r.open("", 1), r.open("", 2)
	for distance := uint64(1); distance < 1000; distance++ {
		for _, guess := range []uint64{distance, record.ClientBit | distance, mine - distance, mine + distance} {
			if _, rejection := r.speculative.Apply(sendRecord(guess, 1, "forged")); rejection == nil && record.OpenedByClient(guess) || guess == theirs {
				t.Fatalf("%d was guessed from %d", guess, mine)
			}
		}
	}
	if other := newRig(t).open("", 3); other == theirs || !record.OpenedByClient(other) {
		t.Fatalf("the id %d does not depend on the opener's nonce", other)
	}
}

func TestAnEvictedSenderDoesNotStartOver(t *testing.T) {
	r := newRig(t)
	oldest := r.open("", 1)
	for nonce := range uint64(4096) {
		if _, rejection := r.speculative.Apply(r.speculative.Encode(record.Command{OpenSender: &record.OpenSender{Input: "in", Nonce: nonce + 2}})); rejection != nil {
			t.Fatal(rejection)
		}
	}
	if _, rejection := r.speculative.Apply(sendRecord(oldest, 1, "a")); rejection == nil || len(r.speculative.Senders) > 4096+1 {
		t.Fatalf("%v with %d senders", rejection, len(r.speculative.Senders))
	}
}

func TestALostHostLeavesDoubtsAndALossReport(t *testing.T) {
	r := newRig(t)
	_ = r.send(r.open("", 1), 1, "a", "b", "c", "d")
	_ = r.step(r.through("a", "b", "c", "d"))
	acting, reading := r.View.Tenures["lamp"].ID, r.View.Tenures["sensor"].ID
	_ = r.send(reading, 1, "x", "y")
	r.must(record.Command{Claim: &record.Claim{Component: "lamp", Tenure: acting, Seq: 3}})
	r.must(record.Command{Ack: &record.Ack{Component: "lamp", Reader: acting, Seq: 1}})
	r.replan()
	if len(r.Doubts)+len(r.Losses) > 0 {
		t.Fatal("a replan that moved nothing ended a tenure")
	}

	r.restart()
	r.host.Boot++
	r.replan()
	r.restart()
	doubts, outbox := r.DoubtsWithValues(100), r.Graph.Outbox("lamp")
	if len(doubts) != 2 || string(doubts[0].Value)+string(doubts[1].Value) != "bc" || !r.View.Tenures["lamp"].Wait {
		t.Fatalf("doubts %+v, tenure %+v", doubts, r.View.Tenures["lamp"])
	}
	if loss := r.LossOf(reading); loss == nil || loss.First != 3 || r.send(reading, 3, "z") == nil {
		t.Fatalf("the loss is %+v", loss)
	}
	if _, rejection := r.command(record.Command{Ack: &record.Ack{Component: "lamp", Reader: acting, Seq: 3}}); rejection == nil {
		t.Fatal("the old tenure still acknowledges")
	}
	r.must(record.Command{Settle: &record.Settle{Component: "lamp", First: 3, Last: 3, Verdict: record.Retry}})
	want(t, r.values(outbox), "d", "c")
}

func TestADeployDiscardsOnlyWhatTheOwnerNames(t *testing.T) {
	r := newRig(t)
	_ = r.send(r.open("", 1), 1, "a", "b")
	_ = r.step(r.through("a"))

	edited := program()
	edited.Components[count].Config = "another expression"
	r.must(record.Command{Deploy: &record.Deploy{Program: edited}})
	r.restart()
	want(t, r.State(count, []byte("k")), 'a')

	edited.Components[count].State = "float"
	result, rejection := r.command(record.Command{Deploy: &record.Deploy{Program: edited}})
	if rejection == nil || len(result.Changes) != 1 || len(result.Changes[0].Discards) != 1 {
		t.Fatalf("%v: %+v", rejection, result.Changes)
	}
	r.must(record.Command{Deploy: &record.Deploy{Program: edited, Discard: []string{"count"}}})
	r.restart()
	want(t, r.State(count, []byte("k")))
	want(t, r.values(r.Graph.Nodes[in].Inbox), "b")
	want(t, r.values(r.Graph.Outbox("lamp")), "a")
	for key := range r.disk {
		if key[1] == stateKeys || key[1] == pageKeys {
			t.Fatalf("the discarded key %q is still stored", key)
		}
	}
}

func TestARepeatedCommandDoesNotUndoALaterOne(t *testing.T) {
	r := newRig(t)
	first := record.Command{Nonce: 5, Settings: &view.Settings{LimitBytes: 1}}
	r.must(first)
	r.must(record.Command{Nonce: 6, Settings: &view.Settings{LimitBytes: 2}})
	r.restart()
	if r.must(first); r.View.Settings.LimitBytes != 2 {
		t.Fatal("the repeat took effect")
	}
}

func TestBacklogMovesToDiskAndIsFreed(t *testing.T) {
	r := newRig(t)
	sender, inbox := r.open("", 1), r.Graph.Nodes[in].Inbox
	var sent []string
	for n := range uint64(100) {
		sent = append(sent, fmt.Sprint(n))
		_ = r.send(sender, n+1, sent[n])
		if n%7 == 0 {
			r.restart()
		}
	}
	want(t, r.values(inbox), sent...)
	full := r.Backlog(inbox)
	_ = r.step(r.through(sent[:50]...))
	r.restart()
	want(t, r.values(inbox), sent[50:]...)
	if half := r.Backlog(inbox); full != int64(len(pack(sent...))) || half > full*2/3 {
		t.Fatalf("the backlog went from %d to %d bytes", full, half)
	}
}

func TestBytesAfterCountsOnlyTheRestOfAChunk(t *testing.T) {
	r := newRig(t)
	sender, inbox := r.open("", 1), r.Graph.Nodes[in].Inbox
	sent := []string{"one", "two", "three", "four", "five"}
	r.accept(r.send(sender, 1, sent[:3]...))
	r.accept(r.send(sender, 4, sent[3:]...))
	for _, where := range []string{"in memory", "on disk"} {
		for seq := range len(sent) + 1 {
			if got, size := r.BytesAfter(inbox, uint64(seq)), len(pack(sent[seq:]...)); got != int64(size) {
				t.Errorf("%s, %d bytes follow value %d, not %d", where, got, seq, size)
			}
		}
		r.restart()
	}
}

func TestTheChainVerifies(t *testing.T) {
	r := newRig(t)
	for range keptLinks + 5 {
		r.replan()
	}
	history := r.History()
	if err := record.Verify(r.View.Body, history); err != nil || len(history) != keptLinks+1 {
		t.Fatalf("%v with %d records", err, len(history))
	}
	if record.Verify(r.View.Body, slices.Delete(slices.Clone(history), 9, 10)) == nil {
		t.Fatal("a missing record went unnoticed")
	}
	history[9].Record = bytes.Replace(history[9].Record, []byte(`"boot":7`), []byte(`"boot":8`), 1)
	if record.Verify(r.View.Body, history) == nil {
		t.Fatal("an altered record went unnoticed")
	}
}

// Whatever the bytes, the speculative state and the log agree, a rejection changes nothing, and the result can be stored.
func FuzzRecord(f *testing.F) {
	seed := newRig(f)
	sender := seed.open("", 1)
	f.Add(sendRecord(sender, 3, "c"))
	f.Add(seed.through("a").Append(nil))
	f.Add(seed.Encode(record.Command{Deploy: &record.Deploy{Program: program()}}))
	f.Add(seed.Encode(record.Command{Claim: &record.Claim{Component: "lamp", Tenure: seed.View.Tenures["lamp"].ID}}))
	f.Add(seed.Encode(record.Command{Settle: &record.Settle{Component: "lamp", Last: 9, Verdict: record.Retry}}))
	f.Fuzz(func(t *testing.T, record []byte) {
		r := newRig(t)
		_ = r.send(r.open("", 1), 1, "a", "b")
		before := wire.MustJSON(&r.speculative.Metadata)
		if _, rejection := r.record(record); rejection != nil && !bytes.Equal(before, wire.MustJSON(&r.speculative.Metadata)) {
			t.Fatalf("%v, yet the books changed", rejection)
		}
		r.restart()
	})
}

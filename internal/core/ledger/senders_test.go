package ledger

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func (r *rig) reopen(input, name string, nonce uint64) (*record.Sender, *record.Rejection) {
	result, rejection := r.command(record.Command{OpenSender: &record.OpenSender{Input: input, Name: name, Nonce: nonce, Shelved: true}})
	return result.Sender, rejection
}

func (r *rig) shelveAll() {
	r.must(record.Command{ShelveSenders: append(slices.Sorted(maps.Keys(r.Senders)), 1)})
}

// takeTypes replaces a sender's eras by the type of each value. A change of type and back leaves no era in a shelved sender.
func takeTypes(s *record.Sender) (tags []uint32) {
	if s.Digest == nil {
		return nil
	}
	for n := uint64(1); n <= s.Cursor; n++ {
		tag := s.Digest.TypeTag
		if i := slices.IndexFunc(s.Digest.Eras, func(era record.Era) bool { return n <= era.Through }); i >= 0 {
			tag = graph.TypeTag(s.Digest.Eras[i].Type)
		}
		tags = append(tags, tag)
	}
	s.Digest.Eras = nil
	return tags
}

// One Body shelves its senders at random, and the other never does. Their clients must not be able to tell.
func TestShelvingASenderChangesNothingThatItsClientSees(t *testing.T) {
	testkit.Long(t)
	types := []string{"{a = int}", "{a = int, b = optional(int)}", "{a = int, b = optional(int), " + strings.Repeat("c", 5000) + " = optional(int)}", "string"}
	for seed := range uint64(60) {
		random, shelving, plain := rand.New(rand.NewPCG(seed, 1)), newRig(t), newRig(t)
		input, typ := "in", "string"
		var ids []uint64
		for step := range uint64(80) {
			var act func(r *rig) any
			switch name, nonce, choice := []string{"", "a", "b", "~c"}[random.IntN(4)], step-random.Uint64N(3), random.IntN(1000); {
			case choice < 250 || len(ids) == 0:
				act = func(r *rig) any {
					sender, rejection := r.reopen(input, name, nonce)
					r.accept(rejection)
					ids, sender.Used = append(ids, sender.ID), 0
					return []any{takeTypes(sender), sender}
				}
			case choice < 850:
				id, first := ids[random.IntN(len(ids))], 1+random.Uint64N(step/4+1)
				act = func(r *rig) any {
					_, rejection := r.record(record.Send{Sender: id, TypeTag: graph.TypeTag(typ), First: first, Count: 1, Values: pack("\x00")}.Append(nil))
					return []any{rejection, r.Flows[r.Graph.Nodes[in].Inbox].Head}
				}
			default:
				p := program()
				if typ = types[random.IntN(len(types))]; choice%2 == 0 {
					p.Components[in].RenamedFrom, input = input, fmt.Sprint("in", step)
				}
				p.Components[in].Name, p.Components[in].Inbox = input, typ
				p.Edit = &shape.Edit{From: plain.View.Program, Spends: true, Recalls: true}
				act = func(r *rig) any {
					return r.must(record.Command{Deploy: &record.Deploy{Program: p, Discard: []string{input, p.Components[in].RenamedFrom}}})
				}
			}
			if got, want := wire.MustJSON(act(shelving)), wire.MustJSON(act(plain)); !bytes.Equal(got, want) {
				t.Fatalf("seed %d, step %d: got %.600s, want %.600s", seed, step, got, want)
			}
			if random.IntN(3) == 0 {
				shelving.shelveAll()
			}
			if shelving.speculative.Tidy(); random.IntN(8) == 0 {
				shelving.restart()
			}
		}
	}
}

func TestAForgottenSenderNeverSavesAValueTwice(t *testing.T) {
	r := newRig(t)
	for pool, name := range []string{"", "meter", "~call"} {
		old, _ := r.reopen("in", name, 1)
		r.accept(r.send(old.ID, 1, "a"))
		young, _ := r.reopen("in", name+name, 2)
		r.shelveAll()
		r.restart()
		want(t, r.OldestSenders(judge.Pool(pool), 5), old.ID, young.ID)
		r.must(record.Command{ForgetSenders: r.OldestSenders(judge.Pool(pool), 1)})
		if r.restart(); r.send(old.ID, 1, "a") == nil {
			t.Errorf("%q could send after it was forgotten", name)
		}
		if _, rejection := r.reopen("in", name, 3); (rejection != nil) != (name == "meter") {
			t.Errorf("opening %q again gave %v", name, rejection)
		}
		r.accept(r.send(young.ID, 1, "b"))
	}
}

func TestAShelvedNameIsRefusedOnceAnotherInputHasHadItsInputsName(t *testing.T) {
	r := newRig(t)
	deploy := func(name, from string) {
		p := program()
		p.Components[in].Name, p.Components[in].RenamedFrom = name, from
		r.must(record.Command{Deploy: &record.Deploy{Program: p, Discard: []string{"in"}}})
	}
	sender, _ := r.reopen("in", "meter", 1)
	r.accept(r.send(sender.ID, 1, "a"))
	r.shelveAll()
	deploy("other", "")
	deploy("in", "other")
	deploy("other", "in")
	deploy("in", "")
	if _, rejection := r.reopen("in", "meter", 2); rejection == nil || r.send(sender.ID, 2, "b") == nil {
		t.Error("the name would start again, and save its first value twice")
	}
}

func TestACheckpointDoesNotGrowWithShelvedSenders(t *testing.T) {
	r := newRig(t)
	before := len(r.BeginCheckpoint().metadata)
	r = newRig(t)
	for i := range 1000 {
		_, rejection := r.reopen("in", fmt.Sprint("meter", i), 1)
		r.accept(rejection)
		r.shelveAll()
	}
	if after := len(r.BeginCheckpoint().metadata); after > before+200 {
		t.Errorf("the metadata grew from %d to %d bytes", before, after)
	}
}

func BenchmarkManyNamedSenders(b *testing.B) {
	for _, shelved := range []bool{false, true} {
		r := newRig(b)
		apply := func(rec []byte) (result record.Result) {
			r.Apply(r.Index+1, r.term, wire.AppendBytes(record.BeginEntry(nil, 1, 0), rec), func(got record.Result, rejection *record.Rejection) {
				result = got
				r.accept(rejection)
			})
			return result
		}
		putAway := func(id uint64) {
			if shelved {
				apply(r.Encode(record.Command{ShelveSenders: []uint64{id}}))
			}
		}
		var id, sent uint64
		for i := range judge.MaxNamedSenders {
			id = apply(r.Encode(record.Command{OpenSender: &record.OpenSender{Input: "in", Name: fmt.Sprint("meter", i), Shelved: true}})).Sender.ID
			putAway(id)
		}
		checkpoint := func(b *testing.B) {
			c := r.BeginCheckpoint()
			b.StopTimer()
			defer b.StartTimer()
			if err := c.Write(r.disk); err != nil {
				b.Fatal(err)
			}
			r.EndCheckpoint(c)
			b.ReportMetric(float64(len(c.metadata)), "metadata-bytes")
		}
		checkpoint(b)
		b.Run(fmt.Sprint("checkpoint/shelved=", shelved), func(b *testing.B) {
			for b.Loop() {
				checkpoint(b)
			}
		})
		b.Run(fmt.Sprint("send/shelved=", shelved), func(b *testing.B) {
			for b.Loop() {
				sent++
				apply(sendRecord(id, sent, "a"))
				putAway(id)
			}
		})
	}
}

func TestThousandsOfLiveSendersDoNotEvictEachOther(t *testing.T) {
	tip := newRig(t).speculative
	var ids []uint64
	for nonce := range uint64(8000) {
		result, _ := tip.Apply(tip.Encode(record.Command{OpenSender: &record.OpenSender{Input: "in", Nonce: nonce, Shelved: true}}))
		if ids = append(ids, result.Sender.ID); len(ids)%256 == 0 {
			_, _ = tip.Apply(tip.Encode(record.Command{ShelveSenders: ids[len(ids)-256:]}))
		}
	}
	for i, id := range ids {
		if _, rejection := tip.Apply(sendRecord(id, 1, "a")); rejection != nil {
			t.Fatalf("sender %d: %v", i, rejection)
		}
	}
}

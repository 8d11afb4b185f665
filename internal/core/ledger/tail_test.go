package ledger

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAStreamReadsTheSameWhereverItsValuesWait(t *testing.T) {
	testkit.Long(t)
	leftPacked := false
	for seed := range uint64(25) {
		r, random := newRig(t), rand.New(rand.NewPCG(seed, 1))
		sender, inbox := r.open("", 1), r.Graph.Nodes[in].Inbox
		var sent []string
		for taken := 0; len(sent) < 1500; {
			switch n := random.IntN(200); {
			case n == 0:
				r.restart()
			case n == 1:
				r.Tidy()
			case n < 10 && taken < len(sent):
				more := 1 + random.IntN(len(sent)-taken)
				if rejection := r.step(r.through(sent[taken : taken+more]...)); rejection != nil {
					t.Fatal(rejection)
				}
				taken += more
			case n < 14 && taken < len(sent):
				from, got := taken+random.IntN(len(sent)-taken), []string(nil)
				for _, chunk := range r.Read(inbox, uint64(from+1), 1+random.IntN(1<<14), nil) {
					for v := range wire.Each(chunk.Values) {
						got = append(got, string(v))
					}
				}
				if len(got) == 0 || !slices.Equal(got, sent[from:from+len(got)]) {
					t.Fatalf("seed %d: %d values from %d on are not those that were sent", seed, len(got), from+1)
				}
			default:
				first := len(sent)
				for range 1 + random.IntN(3) {
					sent = append(sent, strconv.Itoa(len(sent))+strings.Repeat("x", random.IntN(2)*random.IntN(2*ownBytes)))
				}
				if send := sendRecord(sender, uint64(first+1), sent[first:]...); len(send) > ownBytes && seed >= 20 {
					_, _ = r.speculative.Apply(send)
					r.Apply(r.Index+1, r.term, record.PackEntry(wire.AppendBytes(record.BeginEntry(nil, r.speculative.Time, 0), send)), func(record.Result, *record.Rejection) {})
					leftPacked = leftPacked || r.tail.at(r.tail.added).packed.entry != nil
				} else {
					_, _ = r.record(send)
				}
				r.TidyIfDue()
			}
		}
		want(t, r.values(r.Graph.Nodes[lamp].Outbox), sent[:r.Cursors[r.Graph.Nodes[in].In]]...)
		if r.Tidy(); r.tail.bytes != 0 {
			t.Errorf("seed %d: an empty tail counts %d bytes", seed, r.tail.bytes)
		}
	}
	if !leftPacked {
		t.Error("no values were left in their packed entry")
	}
}

func TestValuesThatAreConsumedSoonAreNeverFiled(t *testing.T) {
	r := newRig(t)
	sender, value := r.open("", 1), strings.Repeat("a", 300)
	for n := range uint64(2 * tailChunks) {
		r.applyPacked(sendRecord(sender, n+1, value), r.through(value).Append(nil))
		r.TidyIfDue()
	}
	if inbox, outbox := r.stockOf(r.Graph.Nodes[in].Inbox), r.stockOf(r.Graph.Nodes[lamp].Outbox); inbox.Added > 0 || outbox.Added == 0 {
		t.Errorf("%d consumed bytes were filed, and %d that nobody reads", inbox.Added, outbox.Added)
	}
	if r.tail.bytes > tailBytes+tidyBytes {
		t.Errorf("the tail holds %d bytes", r.tail.bytes)
	}
}

package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/examples-use-up-names.md.
func TestARetryEntersOnceHoweverManyBriefNamesHavePassed(t *testing.T) {
	if known.Bug(t, "the value was saved twice") {
		return
	}
	r := newRig(t)
	r.accept(r.send(r.open("~first", 1), 1, "a"))
	for i := range judge.MaxBriefSenders - 1 {
		r.LastID++
		r.Uses++
		r.Senders[r.LastID] = &judge.KnownSender{Sender: record.Sender{ID: r.LastID, Input: "in", Name: fmt.Sprint("~", i), Used: r.Uses}}
	}
	r.speculative = NewSpeculative(r.Ledger, r.term)
	r.open("~evicts", 2)
	retry := record.Command{OpenSender: &record.OpenSender{Input: "in", Name: "~first", Nonce: 4}}
	if _, rejection := r.command(retry); rejection == nil {
		t.Fatal("the name was not evicted")
	}
	// These hashes stand for the names that are evicted after it.
	r.SpentBriefly = slices.Concat(r.SpentBriefly, make(judge.SpentNames, (judge.MaxSpentBriefly-1)*judge.NameHashBytes))
	r.speculative = NewSpeculative(r.Ledger, r.term)
	r.open("~last", 3)
	if _, rejection := r.command(retry); rejection == nil {
		r.accept(r.send(r.open("~first", 4), 1, "a"))
	}
	if saved := r.values(r.Graph.Nodes[in].Inbox); len(saved) > 1 {
		t.Errorf("the value was saved twice: %q", saved)
	}
}

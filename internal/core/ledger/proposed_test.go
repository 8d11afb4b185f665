package ledger

import (
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

func TestAProposalStandsInOnlyForTheSameEntry(t *testing.T) {
	r := newRig(t)
	id := r.open("", 1)
	long := func(letter string) string { return strings.Repeat(letter, 1000) }
	entry := func(n uint64, value string) []byte {
		return wire.AppendBytes(record.BeginEntry(nil, 1, 0), sendRecord(id, n, value))
	}
	logged := [][]byte{entry(1, long("a")), entry(2, long("b")), entry(3, "c"), entry(4, long("d"))}
	for _, own := range [][]byte{logged[1], logged[2], entry(4, long("x"))} {
		r.Proposed(slices.Clone(own), record.PackEntry(own))
	}
	for _, e := range logged {
		r.Apply(r.Index+1, r.term, record.PackEntry(e), func(record.Result, *record.Rejection) {})
	}
	want(t, r.values(r.Graph.Nodes[in].Inbox), long("a"), long("b"), "c", long("d"))
	left := len(r.proposed)
	r.Apply(r.Index+1, r.term+1, nil, nil)
	want(t, []int{left, len(r.proposed)}, 1, 0)
}

package replica

import (
	"cmp"
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// intake counts the values that a log brings, so that a restore can say what it leaves out. A deploy may rename or remove
// an input or a source, so the counts are taken on both sides of each.
type intake []intakeMark

type intakeMark struct {
	index         uint64
	before, after map[string]uint64
	changes       []record.Change
}

func valuesTaken(l *ledger.Ledger) map[string]uint64 {
	taken, traffic := map[string]uint64{}, l.Traffic()
	for _, c := range l.Graph.Components {
		if c.Edge == shape.Input || c.Edge == shape.Source {
			taken[c.Name] = traffic[c.Name].Out
		}
	}
	return taken
}

// apply has the ledger apply an entry.
func (in *intake) apply(l *ledger.Ledger, at Position, entry []byte) {
	var before map[string]uint64
	commands, _ := chainRecords(pb.EntryNormal, entry) // The ledger fails on what cannot be read.
	if slices.ContainsFunc(commands, func(c record.Command) bool { return c.Deploy != nil }) {
		before = valuesTaken(l)
	}
	l.Apply(at.Index, at.Term, entry, func(result record.Result, rejection *record.Rejection) {
		if before == nil {
			return
		}
		after := valuesTaken(l)
		if rejection == nil && result.Changes != nil {
			*in = append(*in, intakeMark{at.Index, before, after, result.Changes})
		}
		before = after
	})
}

// endingAt returns the intake of a log that the ledger has applied to its end.
func (in *intake) endingAt(l *ledger.Ledger) intake {
	return append(*in, intakeMark{index: math.MaxUint64, before: valuesTaken(l)})
}

// since returns how many values came after a ledger's position, by the names that their inputs and sources have there.
func (in *intake) since(l *ledger.Ledger) map[string]uint64 {
	came, had, formerly := map[string]uint64{}, valuesTaken(l), map[string]string{}
	for _, mark := range *in {
		if mark.index <= l.Index {
			continue
		}
		next := map[string]string{}
		for name, count := range mark.before {
			if next[name] = cmp.Or(formerly[name], name); count > had[name] {
				came[next[name]] += count - had[name]
			}
		}
		for _, change := range mark.changes {
			if change.To != "" {
				next[change.To] = cmp.Or(formerly[change.Component], change.Component)
			}
		}
		had, formerly = mark.after, next
	}
	return came
}

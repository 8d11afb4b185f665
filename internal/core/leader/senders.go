package leader

import (
	"cmp"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// keptSenders is how many shelved senders of each pool a Body remembers.
var keptSenders = [...]int{judge.AnonymousPool: 65_536, judge.LastingPool: judge.MaxNamedSenders, judge.BriefPool: 70_000}

// pollSenders keeps between Tuning.Senders and twice as many in the Metadata, and the Storage within its bounds.
// It appends at most one record of each kind in a round, so that the many senders of an old Body do not hold the loop.
func (l *Leader) pollSenders() {
	batch := l.member.Tuning.Senders
	if len(l.speculative.Senders)-len(l.speculative.View.Tenures) >= 2*batch {
		opened := slices.DeleteFunc(slices.Collect(maps.Values(l.speculative.Senders)), func(s *judge.KnownSender) bool { return s.Source })
		slices.SortFunc(opened, func(a, b *judge.KnownSender) int { return cmp.Compare(a.Used, b.Used) })
		var ids []uint64
		for _, sender := range opened[:batch] {
			ids = append(ids, sender.ID)
		}
		l.decide(record.Command{ShelveSenders: ids}, nil)
	}
	for pool, kept := range keptSenders {
		if !l.forgetting && l.saved.Shelved[pool] >= kept+batch {
			l.forgetting = true
			l.decide(record.Command{ForgetSenders: l.saved.OldestSenders(judge.Pool(pool), batch)}, func(record.Result) { l.forgetting = false })
		}
	}
}

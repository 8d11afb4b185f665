package ledger

import (
	"github.com/hearthnet/bodyline/internal/core/record"
)

// Troubles works out what the saved state has for the owner. It lists an effect from its first failure.
func (l *Ledger) Troubles() (list record.Troubles) {
	for _, stall := range l.Stalls {
		list = list.Add(stall)
	}
	for _, doubt := range l.Doubts {
		list = list.Add(record.Trouble{Kind: record.InDoubt, Component: doubt.Component, Count: 1, Seq: doubt.Seq})
	}
	for i := range l.Losses {
		if loss := &l.Losses[i]; loss.Certain() && !loss.Dismissed {
			list = list.Add(loss.Trouble())
		}
	}
	for _, sum := range l.SummedLosses {
		if sum.Kind == record.Lost {
			list = list.Add(sum)
		}
	}
	list = append(list, l.Failing...)
	if dropped := l.DroppedFailures(); dropped > 0 {
		list = append(list, record.Trouble{Kind: record.Dropped, Count: dropped})
	}
	return list
}

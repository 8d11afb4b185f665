package ledger

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/invariant"
)

// lender is a queue that keeps values in memory for loans, until a checkpoint has stored them.
type lender struct {
	*stock
	// lentAfter is the last value that no such loan needs.
	lentAfter  uint64
	hasOrigins bool
	// discarded is set once a deploy has taken the stock from its stream.
	discarded bool
	// last is the value numbered head, packed, unless that is large.
	head uint64
	last []byte
}

// lend has a queue keep all its values after one.
func (l *Ledger) lend(queue int, after uint64) *lender {
	f, s := l.streamFolder(queue), l.stock(queue)
	from := l.lenders[f]
	if from == nil {
		from = &lender{stock: s, lentAfter: after, hasOrigins: l.Graph.HasOrigins(queue)}
		l.lenders[f] = from
	}
	head := l.Flows[queue].Head
	invariant.Check(from.stock == s && (head <= s.Stored || s.recent.reaches(max(after, s.Stored)+1)), "a queue has all that it lends")
	if from.lentAfter = min(from.lentAfter, after); from.head != head {
		from.head, from.last = head, nil
		for _, chunk := range l.ReadAsWritten(queue, head, 1, nil) {
			if !chunk.Named() {
				from.last = chunk.Values
			}
		}
	}
	return from
}

// reviewLenders lets them forget what has since been read or stored.
func (l *Ledger) reviewLenders() {
	if len(l.lenders) == 0 {
		return
	}
	for _, from := range l.lenders {
		from.lentAfter = math.MaxUint64
	}
	for stream, s := range l.eachStock {
		for _, n := range s.Loans {
			if from, gone := l.lenders[n.folder()], l.Gone(stream); from != nil && gone < n.Through && n.queued(n.Through) > from.Stored {
				from.lentAfter = min(from.lentAfter, n.queued(gone))
			}
		}
	}
	maps.DeleteFunc(l.lenders, func(_ folder, from *lender) bool { return from.lentAfter == math.MaxUint64 })
}

// spareThrough is the last value of a stream that neither memory nor the next checkpoint has to keep.
func (l *Ledger) spareThrough(stream int) uint64 {
	floor := l.Gone(stream)
	if from := l.lenders[l.streamFolder(stream)]; from != nil {
		floor = min(floor, from.lentAfter)
	}
	return max(floor, l.stocks[stream].Stored)
}

// unstoredIn returns the chunks that loans from a folder may need, and that are not on the disk.
func (l *Ledger) unstoredIn(f folder) chunks {
	from := l.lenders[f]
	if from == nil {
		return chunks{}
	}
	return chunks{list: from.recent.from(max(from.lentAfter, from.Stored) + 1)}
}

// discardedLenders lists the folders of those that no stream has any more.
func (l *Ledger) discardedLenders() (folders []folder) {
	for f, from := range l.lenders {
		if from.discarded {
			folders = append(folders, f)
		}
	}
	slices.SortFunc(folders, func(a, b folder) int { return cmp.Compare(a.id, b.id) })
	return folders
}

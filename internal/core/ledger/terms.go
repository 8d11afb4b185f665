package ledger

import (
	"bytes"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Place returns how far the ledger has come.
func (l *Ledger) Place() view.Place {
	place, plan := view.Place{Index: l.Index, Term: l.Term}, &l.View.Plan
	if at := slices.IndexFunc(plan.Hosts, func(h view.Host) bool { return h.Member == plan.Leader }); at >= 0 && plan.Term == l.Term {
		place.Leader = plan.Hosts[at].Boot
	}
	return place
}

// endTerm keeps where the present term ends for good, so that histories can be compared however
// long ago they parted. That is about 30 bytes for each election.
func (l *Ledger) endTerm() {
	end := l.Place()
	l.put(folder{kind: termKeys}, numberKey(end.Term), wire.AppendUints(nil, end.Index, end.Leader))
}

// Contradicts reports whether a place that another ledger has reached is not in this one's history.
// Of two ledgers, the one in the later term can tell.
func (l *Ledger) Contradicts(other view.Place) bool {
	own := l.Place()
	switch {
	case other.Term > own.Term:
		return false
	case other.Term < own.Term:
		key := numberKey(other.Term)
		stored := l.get(folder{kind: termKeys}, key)
		if stored == nil {
			// Format 1 kept no terms, so only one missing after the first shows anything.
			ended := l.all(folder{kind: termKeys})
			return l.err == nil && len(ended) > 0 && bytes.Compare(ended[0].Key, key) < 0
		}
		in := wire.NewReader(stored)
		if own.Index, own.Leader = in.Uint(), in.Uint(); other.Index > own.Index {
			return true
		}
	}
	return own.Leader != 0 && other.Leader != 0 && own.Leader != other.Leader
}

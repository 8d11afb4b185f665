package ledger

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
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

// Terms says how far each term of a history goes, from one on. An index and a term name one entry, so it shows how much of any log is committed.
type Terms struct {
	Since uint64
	Ends  map[uint64]uint64
}

// TermsSince returns this Ledger's.
func (l *Ledger) TermsSince(term uint64) Terms {
	terms := Terms{Since: term, Ends: map[uint64]uint64{l.Term: l.Index}}
	if term >= l.Term {
		return terms
	}
	ended, _ := l.page(folder{kind: termKeys}, numberKey(term), math.MaxInt, math.MaxInt)
	for _, pair := range ended {
		in := wire.NewReader(pair.Value)
		terms.Ends[binary.BigEndian.Uint64(pair.Key)] = in.Uint()
	}
	return terms
}

// Append encodes them.
func (t Terms) Append(dst []byte) []byte {
	return appendNumbers(wire.AppendUints(dst, t.Since), t.Ends)
}

// ReadTerms decodes what Append wrote.
func ReadTerms(r *wire.Reader) Terms { return Terms{Since: r.Uint(), Ends: readNumbers(r)} }

func appendNumbers(dst []byte, numbers map[uint64]uint64) []byte {
	dst = wire.AppendUints(dst, uint64(len(numbers)))
	for _, key := range slices.Sorted(maps.Keys(numbers)) {
		dst = wire.AppendUints(dst, key, numbers[key])
	}
	return dst
}

func readNumbers(r *wire.Reader) map[uint64]uint64 {
	numbers := map[uint64]uint64{}
	for range r.Count() {
		key := r.Uint()
		numbers[key] = r.Uint()
	}
	return numbers
}

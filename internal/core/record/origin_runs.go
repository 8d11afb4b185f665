package record

import (
	"slices"
	"sort"
)

// A window keeps room for up to keptRuns, while its waves need that.
const keptRuns = 2048

// run gives the origins of a stream's values, from the one numbered first until the next run.
type run struct {
	First uint64
	Origin
}

// Runs gives the origins of a stretch of a stream, in order.
type Runs []run

// Note says that a stream's values from first on start at this origin.
func (rs *Runs) Note(first uint64, origin Origin) {
	if n := len(*rs) - 1; n < 0 || (*rs)[n].After(first-(*rs)[n].First) != origin {
		*rs = append(*rs, run{first, origin})
	}
}

// From returns the runs from the one that has a value on.
func (rs Runs) From(seq uint64) Runs {
	if len(rs) < 2 || rs[1].First > seq {
		return rs
	}
	return rs[sort.Search(len(rs), func(i int) bool { return rs[i].First > seq })-1:]
}

// DropBefore forgets the runs that end before a value.
func (rs *Runs) DropBefore(seq uint64) {
	if kept := rs.From(seq); len(kept) <= 1 && cap(*rs) > min(max(16, 8*len(*rs)), keptRuns) {
		*rs = slices.Clone(kept)
	} else if 2*len(kept) <= len(*rs) {
		*rs = slices.Delete(*rs, 0, len(*rs)-len(kept))
	} else {
		*rs = kept
	}
}

// Append encodes the origins of the values from first to last.
func (rs Runs) Append(dst []byte, first, last uint64, epoch uint64) []byte {
	for rs = rs.From(first); first <= last; rs = rs[1:] {
		saved, next := rs[0].After(first-rs[0].First).Saved(epoch), last+1
		if len(rs) > 1 {
			next = min(next, rs[1].First)
		}
		dst, first = saved.AppendRun(dst, int(next-first)), next
	}
	return dst
}

// knownForks are remembered at each place. More paths than that seldom share one.
const knownForks = 8

// Forks remembers the paths that some steps have led to, which spares each value a new text.
type Forks []fork

type fork struct {
	depth    uint64
	branch   int
	from, to string
}

// Follow is Origin.Step for each of the branches, of which only the first may differ between calls. f may be nil.
func (f *Forks) Follow(o *Origin, branches ...int) {
	if o.Seq == 0 {
		return
	}
	taken := fork{depth: o.Depth, branch: branches[0], from: o.Path}
	for i := 0; f != nil && i < len(*f); i++ {
		if known := &(*f)[i]; known.depth == taken.depth && known.branch == taken.branch && known.from == taken.from {
			o.Depth, o.Path = o.Depth+uint64(len(branches)), known.to
			return
		}
	}
	for _, branch := range branches {
		*o = o.Step(branch)
	}
	if taken.to = o.Path; f != nil {
		*f = append(slices.Delete(*f, 0, len(*f)/knownForks), taken)
	}
}

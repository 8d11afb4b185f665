package replica

import (
	"fmt"
	"slices"
	"sort"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/invariant"
)

const (
	// cachedLogBytes bounds the applied entries that a leader keeps in memory for its followers.
	cachedLogBytes = 4 << 20
	// waitingLogBytes bounds those that wait to be applied, as when the state store is slow.
	waitingLogBytes = 16 << 20
)

// log is Raft's view of the entries that are on disk.
type log struct {
	disk disk.Log
	// The entries follow base, whose term is still known.
	base uint64
	// ends holds the running total of bytes at base and at each entry.
	ends []int64
	// terms holds the first index of each term, from base's on.
	terms []Position
	// cache holds the last entries.
	cache []*pb.Entry
	err   error
	// first is where the log ended as it was loaded.
	first Position
	// finished counts the writes that the disk has done, and the loop has yet to hear of.
	finished atomic.Int32
}

// Position is a place in a log.
type Position struct{ Index, Term uint64 }

// Before reports whether a log that ends at p is behind one that ends at other.
func (p Position) Before(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

func (l *log) reset(base Position) {
	l.base, l.ends, l.terms, l.cache = base.Index, []int64{0}, []Position{base}, nil
}

// load fits the stored entries to the checkpoint that they must continue.
func (l *log) load(stored []disk.Extent, checkpoint Position) error {
	l.reset(checkpoint)
	if len(stored) > 0 && stored[0].Index <= checkpoint.Index {
		l.reset(Position{stored[0].Index, stored[0].Term})
		stored = stored[1:]
	}
	for _, extent := range stored {
		if extent.Index != l.last()+1 {
			return fmt.Errorf("%w: the log lacks entry %d", disk.ErrDamaged, l.last()+1)
		}
		l.extend(extent.Term, extent.Size)
	}
	if term, err := l.Term(checkpoint.Index); err != nil || term != checkpoint.Term {
		return fmt.Errorf("%w: the log does not continue the checkpoint", disk.ErrDamaged)
	}
	l.first = Position{l.last(), l.terms[len(l.terms)-1].Term}
	return nil
}

// Loaded is the position of the last entry that was on disk at the start, or zero.
func (r *Replica) Loaded() Position { return r.log.first }

func (l *log) last() uint64 { return l.base + uint64(len(l.ends)) - 1 }

// bytesAfter is the size of the entries that follow index.
func (l *log) bytesAfter(index uint64) int64 {
	return l.ends[len(l.ends)-1] - l.ends[min(max(index, l.base), l.last())-l.base]
}

func (l *log) extend(term uint64, size int) {
	if l.terms[len(l.terms)-1].Term != term {
		l.terms = append(l.terms, Position{l.last() + 1, term})
	}
	l.ends = append(l.ends, l.ends[len(l.ends)-1]+int64(size))
}

// append takes entries that have reached the disk, in place of any with the same indexes.
func (l *log) append(entries []*pb.Entry) {
	if len(entries) == 0 {
		return
	}
	invariant.Check(l.base < entries[0].GetIndex() && entries[0].GetIndex() <= l.last()+1, "the log has no gap")
	if first := entries[0].GetIndex(); first <= l.last() {
		kept := max(0, len(l.cache)-int(l.last()+1-first))
		l.cache = l.cache[:kept:kept] // Raft may still hold a slice of the old ones
		l.ends = l.ends[:first-l.base]
		l.terms = slices.DeleteFunc(l.terms, func(p Position) bool { return p.Index >= first })
	}
	for _, entry := range entries {
		l.extend(entry.GetTerm(), len(entry.Data))
	}
	l.cache = append(l.cache, entries...)
}

// release drops from memory the entries that nobody is about to need.
func (l *log) release(applied, needed uint64) {
	first := l.last() + 1 - uint64(len(l.cache))
	n := 0
	for ; n < len(l.cache); n++ {
		index := first + uint64(n)
		if after := l.bytesAfter(index); index > applied && after <= waitingLogBytes || index > needed && after <= cachedLogBytes {
			break
		}
	}
	if n > 0 && (2*n >= len(l.cache) || l.bytesAfter(first-1)-l.bytesAfter(first-1+uint64(n)) >= cachedLogBytes) {
		l.cache = append([]*pb.Entry(nil), l.cache[n:]...)
	}
}

// trim forgets the entries up to index. That one stays on disk, to give its term after a restart.
func (l *log) trim(index uint64) {
	if index <= l.base {
		return
	}
	term, _ := l.Term(index)
	l.cache = l.cache[max(0, len(l.cache)-int(l.last()-index)):]
	l.ends = slices.Clone(l.ends[index-l.base:])
	l.terms = append([]Position{{index, term}}, slices.DeleteFunc(l.terms, func(p Position) bool { return p.Index <= index })...)
	l.base = index
	l.disk.Trim(index - 1)
}

// within returns the lowest index after which the log is at most this large.
func (l *log) within(bytes int64) uint64 {
	return l.base + uint64(sort.Search(len(l.ends), func(i int) bool { return l.ends[len(l.ends)-1]-l.ends[i] <= bytes }))
}

func (l *log) FirstIndex() (uint64, error) { return l.base + 1, nil }
func (l *log) LastIndex() (uint64, error)  { return l.last(), nil }

func (l *log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base:
		return 0, raft.ErrCompacted
	case index > l.last():
		return 0, raft.ErrUnavailable
	}
	return l.terms[sort.Search(len(l.terms), func(i int) bool { return l.terms[i].Index > index })-1].Term, nil
}

func (l *log) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	if lo <= l.base {
		return nil, raft.ErrCompacted
	}
	end := lo + 1
	for end < hi && uint64(l.ends[end-l.base]-l.ends[lo-1-l.base]) <= maxBytes {
		end++
	}
	if cached := l.last() + 1 - uint64(len(l.cache)); lo >= cached {
		return l.cache[lo-cached : end-cached : end-cached], nil
	}
	stored, err := l.disk.Entries(lo, end, int(l.ends[end-1-l.base]-l.ends[lo-1-l.base]))
	if err != nil {
		l.err = err
		panic(err) // Raft has no path for this; Replica.guard turns it back into an error
	}
	entries := make([]*pb.Entry, len(stored))
	for i, e := range stored {
		entries[i] = fromDisk(e)
	}
	return entries, nil
}

func fromDisk(stored disk.Entry) *pb.Entry {
	// Raft wants a pointer to every number, so they are allocated with the entry.
	e := &struct {
		pb.Entry
		index, term uint64
		kind        pb.EntryType
	}{index: stored.Index, term: stored.Term, kind: pb.EntryType(stored.Type)}
	e.Index, e.Term, e.Type, e.Data = &e.index, &e.term, &e.kind, stored.Data
	return &e.Entry
}

func toDisk(entries []*pb.Entry) []disk.Entry {
	stored := make([]disk.Entry, len(entries))
	for i, e := range entries {
		stored[i] = disk.Entry{Index: e.GetIndex(), Term: e.GetTerm(), Type: uint8(e.GetType()), Data: e.Data}
	}
	return stored
}

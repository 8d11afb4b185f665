package store

import (
	"fmt"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

type opKind uint8

const (
	opNothing opKind = iota
	opAppend
	opTrim
	opDrop
)

// logOp is one change to one share's log.
type logOp struct {
	kind  opKind
	id    uint64
	batch disk.Batch // of opAppend
	index uint64     // of opTrim
}

// span is the indexes that a log retains: from first up to but excluding end.
type span struct{ first, end uint64 }

// after returns what the log retains after op, or an error if op would leave a hole.
func (s span) after(op logOp) (span, error) {
	switch {
	case op.kind == opAppend && len(op.batch.Meta) == 0:
		return s, fmt.Errorf("log %d: a batch has no metadata", op.id)
	case op.kind == opDrop, op.batch.Reset, op.kind == opTrim && (s.end == 0 || op.index >= s.end-1):
		s = span{}
	case op.kind == opTrim:
		s.first = max(s.first, op.index+1)
	}
	entries := op.batch.Entries
	if len(entries) == 0 {
		return s, nil
	}
	first := entries[0].Index
	for i, entry := range entries {
		if entry.Index != first+uint64(i) {
			return s, fmt.Errorf("log %d: entry %d cannot follow entry %d", op.id, entry.Index, entries[i-1].Index)
		}
	}
	if s.first == s.end || first < s.first {
		s.first = first
	} else if first > s.end {
		return s, fmt.Errorf("log %d: entry %d cannot follow entry %d", op.id, first, s.end-1)
	}
	s.end = first + uint64(len(entries))
	return s, nil
}

func notRetained(id, index uint64) error {
	return fmt.Errorf("log %d does not hold entry %d", id, index)
}

func (s *Store) commitLog(ops []logOp) error {
	return s.commit(&s.logSyncs, func() error {
		next := s.stamp()
		next.Log++
		again, err := s.log.commit(ops, next)
		if again {
			s.appends.submit(logOp{kind: opNothing}, 0, nil)
		}
		return err
	})
}

// logShare is one Body's disk.Log.
type logShare struct {
	store *Store
	id    uint64
}

func (l *logShare) Load() (meta []byte, entries []disk.Extent, err error) {
	l.store.appends.flush()
	err = l.store.use(func() (err error) {
		meta, entries, err = l.store.log.load(l.id)
		return err
	})
	return meta, entries, err
}

func (l *logShare) Append(b disk.Batch, done func(error)) {
	l.store.appends.submit(logOp{kind: opAppend, id: l.id, batch: b}, batchSize(b), done)
}

func batchSize(b disk.Batch) int {
	size := len(b.Meta)
	for _, entry := range b.Entries {
		size += len(entry.Data)
	}
	return size
}

func (l *logShare) Entries(lo, hi uint64, maxBytes int) (entries []disk.Entry, err error) {
	err = l.store.use(func() (err error) {
		if lo < hi {
			entries, err = l.store.log.entries(l.id, lo, hi, maxBytes)
		}
		return err
	})
	return entries, err
}

func (l *logShare) Prove() error { return l.store.use(l.store.prove) }

func (l *logShare) Trim(index uint64) {
	l.store.appends.submit(logOp{kind: opTrim, id: l.id, index: index}, 0, nil)
}

package store

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hearthnet/bodyline/internal/disk"
)

func init() {
	logEngines["pebble"] = engineKind{create: createDatabase, open: openPebbleLog}
}

// pebbleLog keeps each entry under the key 'e', share, index, and metadata under 'm', share.
type pebbleLog struct {
	db *database
	// spans spares the committer a seek, and a range deletion, for each append.
	spans map[uint64]span
}

// entryHeader is the term and type that precede an entry's data.
const entryHeader = 9

func openPebbleLog(files *watchedFS, dir string, opts Options) (logEngine, stamp, error) {
	db, last, err := openDatabase(files, dir, opts)
	if err != nil {
		return nil, last, err
	}
	return &pebbleLog{db: db, spans: map[uint64]span{}}, last, nil
}

func entryKey(id, index uint64) []byte {
	return binary.BigEndian.AppendUint64(shareKey('e', id), index)
}

func (p *pebbleLog) commit(ops []logOp, at stamp) (again bool, err error) {
	batch := p.db.NewBatch()
	defer batch.Close()
	for _, op := range ops {
		before, err := p.span(op.id)
		if err != nil {
			return false, err
		}
		after, err := before.after(op)
		if err != nil {
			return false, err
		}
		p.spans[op.id] = after
		stageLogOp(batch, op, before, after)
	}
	return false, p.db.commit(batch, at)
}

// stageLogOp adds op to a plain batch, whose methods cannot fail.
func stageLogOp(batch *pebble.Batch, op logOp, before, after span) {
	discard := func(lo, hi uint64) {
		if lo < hi {
			_ = batch.DeleteRange(entryKey(op.id, lo), entryKey(op.id, hi), nil)
		}
	}
	discard(before.first, min(before.end, after.first))
	discard(max(before.first, after.end), before.end)
	for _, entry := range op.batch.Entries {
		key := entryKey(op.id, entry.Index)
		set := batch.SetDeferred(len(key), entryHeader+len(entry.Data))
		copy(set.Key, key)
		binary.LittleEndian.PutUint64(set.Value, entry.Term)
		set.Value[8] = entry.Type
		copy(set.Value[entryHeader:], entry.Data)
		_ = set.Finish()
	}
	switch op.kind {
	case opAppend:
		_ = batch.Set(shareKey('m', op.id), op.batch.Meta, nil)
	case opDrop:
		_ = batch.Delete(shareKey('m', op.id), nil)
	}
}

func (p *pebbleLog) span(id uint64) (span, error) {
	s, known := p.spans[id]
	if known {
		return s, nil
	}
	_, extents, err := p.load(id)
	if len(extents) > 0 {
		s = span{extents[0].Index, extents[len(extents)-1].Index + 1}
	}
	return s, err
}

// visit shows entries whose data is valid only during the call.
func (p *pebbleLog) visit(id, lo, hi uint64, visit func(disk.Entry) bool) error {
	return scan(p.db, entryKey(id, lo), entryKey(id, hi), func(key, value []byte) bool {
		return visit(disk.Entry{
			Index: binary.BigEndian.Uint64(key[len(key)-8:]),
			Term:  binary.LittleEndian.Uint64(value), Type: value[8], Data: value[entryHeader:],
		})
	})
}

func (p *pebbleLog) load(id uint64) (meta []byte, extents []disk.Extent, err error) {
	if meta, err = get(p.db, shareKey('m', id)); err != nil {
		return nil, nil, err
	}
	err = p.visit(id, 0, math.MaxUint64, func(entry disk.Entry) bool {
		extents = append(extents, disk.Extent{Index: entry.Index, Term: entry.Term, Size: len(entry.Data)})
		return true
	})
	return meta, extents, err
}

func (p *pebbleLog) entries(id, lo, hi uint64, maxBytes int) (entries []disk.Entry, err error) {
	full := false
	err = p.visit(id, lo, hi, func(entry disk.Entry) bool {
		maxBytes -= len(entry.Data)
		full = maxBytes < 0 && len(entries) > 0
		if full || entry.Index != lo {
			return false
		}
		entry.Data = bytes.Clone(entry.Data)
		entries = append(entries, entry)
		lo++
		return true
	})
	if err == nil && lo < hi && !full {
		return nil, notRetained(id, lo)
	}
	return entries, err
}

func (p *pebbleLog) close() error { return p.db.Close() }

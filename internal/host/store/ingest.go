package store

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

// A copy of a state is long runs of ascending keys where there were none. Such a run is written once, as a table. Through
// the journal, a flush and a compaction it would be written three times, with 15 syncs for each MiB. See journal/cards.md.

// ingestRoom must be free for that, and a start on a full disk must be allowed to empty those tables.
const ingestRoom = 4 * headroom

// ingesting has an ingestion wait for a flush that it needs. Pebble would otherwise name its tables in a journal, and removeLeftovers would not know of them.
func ingesting(adjust func(*pebble.Options)) func(*pebble.Options) {
	return func(o *pebble.Options) {
		o.Experimental.DisableIngestAsFlushable = func() bool { return true }
		adjust(o)
	}
}

// commitWrites ingests the writes that are runs, and commits the others together.
func (s *Store) commitWrites(writes []*stateWrite) error {
	for i, write := range writes {
		if s.isRun(write) {
			return inOrder(
				func() error { return s.commitWrites(writes[:i]) },
				func() error { return s.commit(&s.stateSyncs, func() error { return s.ingest(write) }) },
				func() error { return s.commitWrites(writes[i+1:]) },
			)
		}
	}
	if len(writes) == 0 {
		return nil
	}
	return s.commitState(writes)
}

func (s *Store) isRun(w *stateWrite) bool {
	if w.size() < int(s.opts.memTableSize)/2 || s.fs.freeSpace() < ingestRoom || !s.hollowsTables() {
		return false
	}
	for i, change := range w.changes {
		if change.Value == nil || change.End != nil || i > 0 && bytes.Compare(w.changes[i-1].Key, change.Key) >= 0 {
			return false
		}
	}
	empty, first, last := true, stateKey(w.id, w.changes[0].Key), stateKey(w.id, w.changes[len(w.changes)-1].Key)
	err := s.use(func() error {
		return scan(s.state, first, append(last, 0), func(_, _ []byte) bool { empty = false; return false })
	})
	return empty && err == nil
}

// ingest stamps and syncs a run, as database.commit does a batch. The stamp has its own table, or the run's would overlap every other.
func (s *Store) ingest(w *stateWrite) error {
	db, at := s.state, s.stamp()
	s.claimReserve()
	db.startCompacting()
	db.awaitCompactions()
	db.commits++
	at.State++
	// Pebble removes files with such names when it opens.
	path := func(n int) string { return s.path(currentName, stateName, fmt.Sprintf("temporary.%06d.dbtmp", n)) }
	var tables errgroup.Group
	tables.Go(func() error {
		return s.writeTable(path(0), func(table *sstable.Writer) error {
			return errors.Join(table.Set(stampKey, binary.LittleEndian.AppendUint64(at.append(nil), db.commits)), table.Merge(tallyKey, binary.LittleEndian.AppendUint64(nil, 1)))
		})
	})
	tables.Go(func() error {
		return s.writeTable(path(1), func(table *sstable.Writer) error { return setAll(table, w.id, w.changes) })
	})
	if err := tables.Wait(); err != nil {
		return err
	}
	defer db.flushed.Store(true)
	return db.Ingest(db.open, []string{path(0), path(1)})
}

func setAll(table *sstable.Writer, id uint64, changes []disk.Change) error {
	key := stateKey(id, nil)
	prefix := len(key)
	for _, change := range changes {
		key = append(key[:prefix], change.Key...)
		if err := table.Set(key, change.Value); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) writeTable(path string, fill func(*sstable.Writer) error) error {
	file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(bufferedFile{file, bufio.NewWriterSize(file, tableBufferBytes)}), sstable.WriterOptions{
		TableFormat: s.state.TableFormat(), Compression: sstable.NoCompression, FilterPolicy: bloom.FilterPolicy(10), MergerName: tallyMerger.Name,
	})
	return errors.Join(fill(table), table.Close())
}

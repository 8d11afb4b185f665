package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/singleflight"

	"github.com/hearthnet/bodyline/internal/host/descriptors"
)

const (
	// compactedSublevels of flushes gather before their keys are compacted, once for all of them.
	compactedSublevels = 4
	// maxSublevels is how far flushes may run ahead of compactions before writes wait.
	maxSublevels = 16
)

var (
	// stampKey holds the newest commit's stamp, and its number.
	stampKey = []byte("!stamp")
	// tallyKey counts the commits that are present. Pebble takes a shortened MANIFEST or
	// a missing journal for the result of a crash, and would open with a hole in its history.
	tallyKey = []byte("!tally")
)

// separation keeps large values out of the tables, so that compactions move only their keys.
// Values move again once their table refers to 250 files, which frees what was overwritten.
// Pebble's other way to free it, rewriting one file alone, is off: it panics on a damaged block.
var separation = pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 1 << 10, MaxBlobReferenceDepth: 250, TargetGarbageRatio: 1}

// database is a Pebble that is small, sleeps when idle, and neither exits nor hangs on errors.
type database struct {
	*pebble.DB
	fuse         *fuse
	cache        blockCache
	compactions  *scheduler
	receipts     receipts
	reading      singleflight.Group
	tableOptions sstable.ReaderOptions
	// startCompacting is left to the first commit, so that files are checked before they are used.
	startCompacting func()
	commits         uint64
	// flushed is set when the tables have grown since tableBytes was read.
	flushed    atomic.Bool
	tableBytes uint64
	// hollowed is set while any of the files in hollow, which were found emptied, is left. No compaction may then read values.
	hollowed atomic.Bool
	hollow   []string
	// withheld has compactions begin after the first commit, which deletes the scraps. They could remove the last sign that those have gaps.
	withheld bool

	worthReclaiming uint64
	reclaims        sync.WaitGroup
	open            context.Context // ends with Close
	cancel          context.CancelFunc
}

func createDatabase(files *watchedFS, dir string, opts Options, first stamp) error {
	db, err := startDatabase(files, dir, opts, func(*pebble.Options) {})
	if err != nil {
		return err
	}
	return errors.Join(db.commit(db.NewBatch(), first), db.Close())
}

func openDatabase(files *watchedFS, dir string, opts Options, adjust func(*pebble.Options)) (*database, stamp, error) {
	empty, err := emptyTables(files, dir)
	if err != nil {
		return nil, stamp{}, readFailure(err)
	}
	db, err := startDatabase(files, dir, opts, func(o *pebble.Options) {
		o.ErrorIfNotExists, o.DisableConsistencyCheck = true, len(empty) > 0
		adjust(o)
	})
	if err != nil {
		return nil, stamp{}, readFailure(err)
	}
	db.flushed.Store(true)
	var last stamp
	if err = db.findBlobs(files, dir); err == nil && len(empty) > 0 {
		err = db.findTables(files, dir, empty)
	}
	if err == nil {
		last, err = db.lastStamp()
	}
	if err != nil {
		_ = db.Close()
		return nil, stamp{}, err
	}
	return db, last, nil
}

func startDatabase(files *watchedFS, dir string, opts Options, adjust func(*pebble.Options)) (db *database, err error) {
	defer func() {
		if cause := recover(); cause != nil { // Pebble asserts much of what it reads
			db, err = nil, fmt.Errorf("pebble: %v", cause)
		}
	}()
	db = &database{fuse: files.fuse, compactions: &scheduler{files: files}, worthReclaiming: 4 * uint64(opts.memTableSize)}
	db.open, db.cancel = context.WithCancel(context.Background())
	db.cache.Cache = pebble.NewCache(cacheSize)
	defer db.cache.Unref() // an open database has a reference of its own
	fail := func(err error) { files.fuse.blow(readFailure(err)) }
	options := &pebble.Options{
		FS:                    muffledFS{files, db.compactions, &db.receipts},
		FormatMajorVersion:    pebble.FormatValueSeparation,
		Logger:                pebbleLogger{opts.Logger, files.fuse},
		Merger:                tallyMerger,
		Cache:                 db.cache.Cache,
		MemTableSize:          uint64(opts.memTableSize),
		MaxManifestFileSize:   1 << 20,
		MaxOpenFiles:          descriptors.ForStore(),
		LBaseMaxBytes:         16 << 20,
		L0CompactionThreshold: 2 * compactedSublevels,
		L0StopWritesThreshold: math.MaxInt32, // see awaitCompactions
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if !errors.Is(err, pebble.ErrCancelledCompaction) && !errors.Is(err, errCramped) {
					fail(err)
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) { fail(info.Details) },
			FlushEnd:       func(pebble.FlushInfo) { db.flushed.Store(true) },
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // and so for every level
	options.Experimental.EnableColumnarBlocks = func() bool { return true }
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		policy := separation
		if db.hollowed.Load() {
			policy.MaxBlobReferenceDepth = math.MaxInt32
		}
		return policy
	}
	options.Experimental.SpanPolicyFunc = tableEnd
	options.Experimental.FileCacheShards = 1
	options.Experimental.ReadSamplingMultiplier = -1 // reads must not cause writes
	db.compactions.busy.Store(true)
	options.Experimental.CompactionScheduler, db.startCompacting = db.compactions, sync.OnceFunc(db.compactions.Done)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings {
		return pebble.UniformDBCompressionSettings(sstable.NoCompression)
	})
	adjust(options)
	options.EnsureDefaults()
	db.tableOptions = options.MakeReaderOptions()
	db.DB, err = pebble.Open(dir, options)
	return db, err
}

// tableEnd keeps the stamp out of the shares' tables. Every flush has one, so each table would
// reach from there to its own share, and be compacted with all the shares in between.
func tableEnd(first []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	if first[0] < statePrefix {
		end = []byte{statePrefix}
	}
	return pebble.SpanPolicy{}, end, nil
}

// findBlobs checks that every file of large values exists. Pebble checks only its tables, and
// would panic later. No compaction has started yet, so the list cannot change.
func (db *database) findBlobs(files *watchedFS, dir string) error {
	for blob := range db.DebugCurrentVersion().BlobFiles.All() {
		path := files.PathJoin(dir, fmt.Sprintf("%s.blob", blob.Physical.FileNum))
		info, err := files.Stat(path)
		if err != nil {
			return readFailure(err)
		}
		if info.Size() == 0 {
			db.hollow = append(db.hollow, path)
			db.hollowed.Store(true)
		}
	}
	return nil
}

func (db *database) lastStamp() (stamp, error) {
	last, stampErr := get(db, stampKey)
	tally, tallyErr := get(db, tallyKey)
	if err := errors.Join(stampErr, tallyErr); err != nil {
		return stamp{}, err
	}
	if len(last) != stampSize+8 || !bytes.Equal(last[stampSize:], tally) {
		return stamp{}, damaged("some of its commits are missing")
	}
	db.commits = binary.LittleEndian.Uint64(tally)
	return parseStamp(last), nil
}

// commit stamps and syncs a batch. Only one goroutine may be in it.
func (db *database) commit(batch *pebble.Batch, at stamp) error {
	if db.withheld {
		db.withheld = false
		defer db.startCompacting()
	} else {
		db.startCompacting()
		db.awaitCompactions()
	}
	db.commits++
	_ = batch.Set(stampKey, binary.LittleEndian.AppendUint64(at.append(nil), db.commits), nil)
	_ = batch.Merge(tallyKey, binary.LittleEndian.AppendUint64(nil, 1), nil)
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	return db.fuse.err()
}

// awaitCompactions replaces Pebble's own write stall, which would outlast a failure. It waits only while one runs,
// since Pebble begins none for sublevels that each overlap only the next.
func (db *database) awaitCompactions() {
	if !db.flushed.Swap(false) {
		return
	}
	metrics := db.Metrics()
	for ; metrics.Levels[0].Sublevels > maxSublevels && db.fuse.err() == nil && db.compactions.running(); metrics = db.Metrics() {
		time.Sleep(5 * time.Millisecond)
	}
	db.tableBytes = storedBytes(metrics)
}

func storedBytes(m *pebble.Metrics) uint64 {
	return uint64(m.Total().TablesSize) + m.BlobFiles.LiveSize
}

// reclaim frees the space of a deleted range that was a large part of the database, such as
// a backlog. Pebble would wait for more writes, which on a quiet or full disk may never come.
func (db *database) reclaim(lo, hi []byte) {
	if db.tableBytes < db.worthReclaiming || bytes.Compare(lo, hi) >= 0 {
		return
	}
	if size, err := db.EstimateDiskUsage(lo, hi); err == nil && size >= max(db.worthReclaiming, db.tableBytes/8) {
		db.reclaims.Go(func() { _ = db.Compact(db.open, lo, hi, false) }) // a failure blows the fuse
	}
}

// shares lists those that have any key, in order.
func (db *database) shares() (ids []uint64, err error) {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{statePrefix}, UpperBound: []byte{statePrefix + 1}})
	if err != nil {
		return nil, readFailure(err)
	}
	for more := iterator.First(); more; more = iterator.SeekGE(stateLimit(ids[len(ids)-1], nil)) {
		ids = append(ids, binary.BigEndian.Uint64(iterator.Key()[1:]))
	}
	return ids, readFailure(iterator.Close())
}

// Close abandons the reclaims that have not started.
func (db *database) Close() error {
	db.cancel()
	db.reclaims.Wait()
	return db.DB.Close()
}

func get(from pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := from.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, readFailure(err)
	}
	// A large value that cannot be read comes back empty, and only Close says why.
	value = bytes.Clone(value)
	if err := closer.Close(); err != nil {
		return nil, readFailure(err)
	}
	return value, nil
}

func scan(from pebble.Reader, lo, hi []byte, visit func(key, value []byte) bool) error {
	return walk(from, lo, hi, func(at *pebble.Iterator) bool {
		value, err := at.ValueAndErr()
		return err == nil && visit(at.Key(), value)
	})
}

// walk reads no large value unless visit asks for it.
func walk(from pebble.Reader, lo, hi []byte, visit func(at *pebble.Iterator) bool) (err error) {
	if bytes.Compare(lo, hi) >= 0 {
		return nil
	}
	iterator, err := from.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
	if err != nil {
		return readFailure(err)
	}
	defer func() { err = readFailure(iterator.Close()) }() // Close returns any earlier error
	for more := iterator.First(); more; more = iterator.Next() {
		if !visit(iterator) {
			break
		}
	}
	return nil
}

var tallyMerger = &pebble.Merger{
	Name: "bodyline.tally",
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		sum := new(tally)
		return sum, sum.MergeNewer(value)
	},
}

type tally uint64

func (t *tally) MergeNewer(value []byte) error {
	if len(value) != 8 {
		return damaged("a tally of %d bytes", len(value))
	}
	*t += tally(binary.LittleEndian.Uint64(value))
	return nil
}

func (t *tally) MergeOlder(value []byte) error { return t.MergeNewer(value) }

func (t *tally) Finish(bool) ([]byte, io.Closer, error) {
	return binary.LittleEndian.AppendUint64(nil, uint64(*t)), nil, nil
}

type pebbleLogger struct {
	logger *slog.Logger
	fuse   *fuse
}

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.logger.Warn("pebble: " + fmt.Sprintf(format, args...))
}

// Fatalf may return, since nothing that Pebble does afterwards reaches the disk or a caller.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.fuse.blow(fmt.Errorf("pebble: "+format, args...))
}

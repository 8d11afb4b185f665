package replica

import (
	"bytes"
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// offlineBatchBytes bounds the memory that restoring or salvaging takes.
const offlineBatchBytes = 4 << 20

// salvageBytes of log past the checkpoint are salvaged in memory.
const salvageBytes = 64 << 20

// Found writes a new Body's first state into empty storage. If ancestor is not nil, it visits
// the keys and values of the Whole to start from.
func Found(storage disk.Storage, pieceBytes int, found record.Found, now int64, ancestor func(visit func(key, value []byte) bool) error, prefer Preference) (*view.View, error) {
	if stored, _, err := storage.Log.Load(); err != nil || stored != nil {
		return nil, errors.Join(errors.New("the storage already holds a Body"), err)
	}
	first, err := firstLedger(storage.State, blob.Files{Disk: storage.Blobs, PieceBytes: pieceBytes}, found, now, ancestor, prefer)
	if err != nil {
		return nil, err
	}
	if err := first.BeginCheckpoint().Write(storage.State); err != nil {
		return nil, err
	}
	m := meta{replicaID: view.FirstReplicaID, term: first.Term, commit: first.Index, hasState: true, lineage: storage.Lineage, reboot: storage.Reboot}
	return first.View, appendNow(storage.Log, disk.Batch{Meta: m.append(nil, &Witnesses{}), Reset: true})
}

func appendNow(log disk.Log, batch disk.Batch) error {
	done := make(chan error, 1)
	log.Append(batch, func(err error) { done <- err })
	if _, _, err := log.Load(); err != nil { // waits for the append
		return err
	}
	return <-done
}

// Disown marks a stopped replica as Damaged. What it has stays until a copy has replaced it.
func Disown(log disk.Log) error {
	stored, _, err := log.Load()
	if err != nil || stored == nil {
		return err
	}
	var witnesses Witnesses
	m, err := readMeta(stored, &witnesses)
	if err != nil && !errors.Is(err, disk.ErrDamaged) {
		return err
	}
	if m.standing == Sound {
		m.standing = Damaged
	}
	return appendNow(log, disk.Batch{Meta: m.append(nil, &witnesses)})
}

func firstLedger(state disk.State, files blob.Files, found record.Found, now int64, ancestor func(func(key, value []byte) bool) error, prefer Preference) (*ledger.Ledger, error) {
	if ancestor == nil {
		return ledger.New(state, 0, found, now)
	}
	tail := newSealedTail(state, files, prefer)
	err := restore(ancestor, tail)
	if again := tail.secondAttempt(); err == nil && again != nil {
		if tail, err = again, state.Write([]disk.Change{clearArea(0)}); err == nil {
			err = restore(ancestor, tail)
		}
	}
	if err != nil {
		return nil, err
	}
	first, err := tail.finish()
	if err != nil {
		return nil, err
	}
	if err := first.LoseSegments(state); err != nil {
		return nil, err
	}
	if err := first.LoseBlobs(func(id blob.ID) bool { return !tail.restored[id] }); err != nil {
		return nil, err
	}
	return first, first.Refound(found, now)
}

// restore writes an ancestor's keys and blobs, and gives the tail what is its own.
func restore(ancestor func(func(key, value []byte) bool) error, tail *sealedTail) error {
	var batch []disk.Change
	var size int
	var failed error
	err := ancestor(func(key, value []byte) bool {
		if inSealedTail(key) {
			if len(batch) > 0 {
				failed, batch = tail.state.Write(batch), nil
			}
			if failed == nil {
				failed = tail.take(key, value)
			}
			return failed == nil
		}
		if id, isBlob, err := restoreBlob(tail.files, key, value); isBlob {
			tail.restored[id], failed = true, err
			return err == nil
		}
		batch = append(batch, disk.Change{Key: append([]byte{0}, key...), Value: bytes.Clone(value)})
		if size += len(key) + len(value); size >= offlineBatchBytes {
			failed, batch, size = tail.state.Write(batch), nil, 0
		}
		return failed == nil
	})
	if err = errors.Join(err, failed); err != nil {
		return err
	}
	return tail.state.Write(batch)
}

// ErrNoCopy is the error of Salvage for a disk that has nothing of the Body.
var ErrNoCopy = errors.New("this host keeps no copy of the Body")

// ErrSealed is its error for a blind replica.
var ErrSealed = errors.New("this host's copy of the Body is sealed; write it with `bodyline backup FILE` while the host runs, and give that to `bodyline recover` with --identity")

// Salvage returns everything that a stopped replica holds, whatever its standing. That includes
// the entries that it never saw committed, since any of them may have been reported saved.
// Records that its state rejects are a gap, which the image reports. The replica itself is left as it was.
func Salvage(storage disk.Storage) (*Image, error) { return salvage(storage, salvageBytes) }

func salvage(storage disk.Storage, memoryBytes int) (*Image, error) {
	stored, extents, err := storage.Log.Load()
	if err != nil {
		return nil, err
	}
	m, err := readMeta(stored, &Witnesses{})
	if err != nil {
		return nil, err
	}
	if m.replicaID == 0 {
		return nil, ErrNoCopy
	}
	if m.blindness == blindWithBase {
		return nil, ErrSealed
	}
	salvaged, err := ledger.Open(storage.State, m.area)
	if err != nil {
		return nil, err
	}
	last, unapplied := salvaged.Index, 0
	for _, extent := range extents {
		if extent.Index > last {
			last, unapplied = extent.Index, unapplied+extent.Size
		}
	}
	if unapplied > memoryBytes {
		return salvageOnDisk(storage, m.area, last)
	}
	image := &Image{snapshot: storage.State.Snapshot(), area: m.area}
	if err := image.replay(storage.Log, last); err != nil {
		image.Close()
		return nil, err
	}
	return image, nil
}

// replay brings a checkpoint's image up to an entry, in memory.
func (i *Image) replay(log disk.Log, last uint64) error {
	l, err := ledger.Open(i.snapshot, i.area)
	for err == nil && l.Index < last {
		err = replay(log, l, last)
	}
	if err != nil {
		return err
	}
	state := &patched{base: i.snapshot}
	i.snapshot, i.Gap = state, l.ReportRejected()
	return checkpointNow(l, state)
}

// salvageOnDisk replays a log that is too long for memory into a copy of the state.
func salvageOnDisk(storage disk.Storage, area byte, last uint64) (*Image, error) {
	scratch := spareArea(area)
	// The image keeps what it needs until it is closed. If this fails too, the area's next use clears it.
	defer func() { _ = storage.State.Write([]disk.Change{clearArea(scratch)}) }()
	if err := copyArea(storage.State, area, scratch); err != nil {
		return nil, err
	}
	salvaged, err := ledger.Open(storage.State, scratch)
	for err == nil && salvaged.Index < last {
		if err = replay(storage.Log, salvaged, last); err == nil {
			err = checkpointNow(salvaged, storage.State)
		}
	}
	if err != nil {
		return nil, err
	}
	gap := salvaged.ReportRejected()
	if err := checkpointNow(salvaged, storage.State); err != nil {
		return nil, err
	}
	return &Image{snapshot: storage.State.Snapshot(), area: scratch, Gap: gap}, nil
}

func checkpointNow(l *ledger.Ledger, state disk.State) error {
	checkpoint := l.BeginCheckpoint()
	if err := errors.Join(l.Err(), checkpoint.Write(state)); err != nil {
		return err
	}
	l.EndCheckpoint(checkpoint)
	return nil
}

// SpareKeys gives the deletion of what a replica that is not running can do without: part of a copy, or the state that one replaced.
func SpareKeys(stored []byte) (deletion disk.Change, ok bool) {
	m, err := readMeta(stored, &Witnesses{})
	return clearArea(spareArea(m.area)), err == nil
}

func copyArea(state disk.State, from, to byte) error {
	source := &Image{snapshot: state.Snapshot(), area: from}
	defer source.Close()
	changes := []disk.Change{clearArea(to)}
	for resume := []byte{}; resume != nil; changes = nil {
		pairs, next, err := source.chunk(span{from: resume}, offlineBatchBytes)
		if err == nil {
			err = state.Write(appendPage(changes, to, pairs))
		}
		if err != nil {
			return err
		}
		resume = next
	}
	return nil
}

// replay applies one batch of the entries up to last.
func replay(stored disk.Log, l *ledger.Ledger, last uint64) error {
	entries, err := stored.Entries(l.Index+1, last+1, offlineBatchBytes)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if pb.EntryType(entry.Type) == pb.EntryConfChangeV2 {
			entry.Data = reconfigurationEntry(entry.Data)
		}
		l.Apply(entry.Index, entry.Term, entry.Data, func(record.Result, *record.Rejection) {})
	}
	return l.Err()
}

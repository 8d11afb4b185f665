package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/host/hardware"
)

var errFull = errors.New("no space left on device")

// files is what a drive holds durably. Its slices are replaced, never edited, so a copy is an image.
type files struct {
	meta    []byte
	entries []disk.Entry
	state   table
	blobs   map[string]blobFile
	lineage disk.Lineage
	reboot  uint64
	signs   hardware.Signs
	syncs   uint64
}

// drive is a disk that forgets whatever it has not synced, and holds its user to the contract.
type drive struct {
	files
	world   *world
	typical time.Duration
	// steady, if set, is what every sync takes, give or take a quarter and with no long tail.
	steady time.Duration
	// queue holds the batches that are not yet durable.
	queue   []write
	syncing bool
	// trimmed is the last index that may have gone, though a crash can bring it back.
	trimmed uint64
	// failure is what every append fails with, until the drive is opened again.
	failure error

	slow                   int
	stalled, full, damaged bool
	// logStalled and stateStalled stall one store alone.
	logStalled, stateStalled bool
	// free, unless nil, gives the room that is left, and ranOut is set once a write has needed more.
	free   func() int
	ranOut bool
	// failingRead counts down to the one read that fails, if it is above zero.
	failingRead int
	// failingSync fails the next sync of a blob.
	failingSync bool
	// keysRead counts those of the state, each of which takes keyCost, if that is set.
	keysRead int
	keyCost  time.Duration
	// turnRows counts those that scans have read while inTurn, in a world that bounds them.
	turnRows int
	inTurn   bool
	// shelved is what the drive gave when it was last looked at.
	shelved shelved
	// uses counts writes and scans of the state, and blocked holds what waits for a stall to end.
	uses    int
	blocked []func()
}

type write struct {
	disk.Batch
	done func(error)
}

func (w *world) newDrive() *drive {
	d := &drive{world: w, typical: pick(&w.timeline, ms/5, 2*ms, 8*ms)}
	d.erase()
	return d
}

func (d *drive) erase() {
	d.load(files{lineage: disk.Lineage{Copied: d.world.random.Uint64(), Behind: d.world.random.Uint64()}})
}

func (d *drive) load(image files) {
	image.blobs = copyBlobs(image.blobs)
	d.files, d.trimmed, d.damaged, d.shelved = image, 0, false, shelved{}
}

// recognise does what a store does with the signs of the machine that opens it.
func (d *drive) recognise(signs hardware.Signs) {
	var differs string
	if d.signs, differs = d.signs.Compare(signs); differs != "" {
		d.lineage.Copied++
	}
}

func (d *drive) storage() *disk.Storage {
	d.failure = nil
	return &disk.Storage{Log: d, State: d, Blobs: blobDrive{d}, Lineage: d.lineage, Reboot: d.reboot}
}

// crash keeps some first part of the unsynced writes, and forgets some of the trims.
func (d *drive) crash() {
	random := d.world.random
	for _, w := range d.queue[:pick(&d.world.timeline, 0, random.IntN(len(d.queue)+1))] {
		if d.stalled || d.logStalled || !d.fits(entryBytes(w.Entries)) || d.failure != nil {
			break
		}
		d.apply(w.Batch)
	}
	gone := d.position(d.trimmed + 1)
	d.entries, d.trimmed, d.queue = d.entries[pick(&d.world.timeline, gone, random.IntN(gone+1)):], 0, nil
}

// position returns where the first entry from index on is.
func (d *drive) position(index uint64) int {
	if len(d.entries) == 0 || index < d.entries[0].Index {
		return 0
	}
	return int(min(index-d.entries[0].Index, uint64(len(d.entries))))
}

func (d *drive) apply(b disk.Batch) {
	d.meta = b.Meta
	d.syncs++
	if b.Reset {
		d.entries, d.trimmed = nil, 0
	}
	if len(b.Entries) == 0 {
		return
	}
	kept := d.entries[:d.position(b.Entries[0].Index)]
	if len(kept) > 0 && kept[len(kept)-1].Index+1 != b.Entries[0].Index {
		d.world.fail("entry %d was appended after entry %d", b.Entries[0].Index, kept[len(kept)-1].Index)
	}
	if len(kept) < len(d.entries) {
		kept = slices.Clip(kept)
	}
	if o := d.world.order; o != nil {
		o.keep(kept, b.Entries)
	}
	d.entries = append(kept, b.Entries...)
	if d.sealedLog() {
		d.matchView(b.Entries[len(b.Entries)-1])
		return
	}
	for _, entry := range b.Entries {
		d.world.matchLogs(entry)
	}
}

// image returns a copy that later appends leave alone.
func (d *drive) image() files {
	image := d.files
	image.entries, image.blobs = slices.Clip(image.entries), copyBlobs(image.blobs)
	return image
}

func (d *drive) delay() time.Duration {
	if d.steady > 0 {
		return d.world.between(d.steady*3/4, d.steady*5/4)
	}
	if d.slow > 0 {
		return d.world.between(10*ms, 80*ms)
	}
	return d.world.about(d.typical)
}

func (d *drive) syncSoon() {
	if d.syncing || len(d.queue) == 0 {
		return
	}
	d.syncing = true
	count := len(d.queue)
	d.world.after(d.delay(), func() {
		if d.syncing = false; !d.stalled && !d.logStalled {
			d.sync(min(count, len(d.queue)))
			d.syncSoon()
		}
	})
}

// wake lets through what no stall holds up any longer.
func (d *drive) wake() {
	for d.syncSoon(); len(d.blocked) > 0 && !d.stalled && !d.stateStalled; d.blocked = d.blocked[1:] {
		d.blocked[0]()
	}
}

func (d *drive) sync(count int) {
	writes := d.queue[:count]
	d.queue = d.queue[count:]
	for _, w := range writes {
		if !d.fits(entryBytes(w.Entries)) {
			d.failure = errFull
		}
		if d.failure == nil {
			d.apply(w.Batch)
		}
		w.done(d.failure)
	}
}

func (d *drive) readError() error {
	if d.failingRead > 0 {
		if d.failingRead--; d.failingRead == 0 {
			return errReadFailed
		}
	}
	if d.damaged {
		return fmt.Errorf("%w: a checksum does not match", disk.ErrDamaged)
	}
	return nil
}

// Load implements disk.Log.
func (d *drive) Load() ([]byte, []disk.Extent, error) {
	d.sync(len(d.queue))
	var extents []disk.Extent
	for _, e := range d.entries[d.position(d.trimmed+1):] {
		extents = append(extents, disk.Extent{Index: e.Index, Term: e.Term, Size: len(e.Data)})
	}
	return d.meta, extents, d.readError()
}

// Append implements disk.Log.
func (d *drive) Append(b disk.Batch, done func(error)) {
	d.world.noteViews(b.Entries)
	d.world.boundEntries(b.Entries)
	if len(b.Meta) == 0 {
		d.world.fail("a batch has no metadata")
	}
	d.queue = append(d.queue, write{b, done})
	d.syncSoon()
}

// Entries implements disk.Log.
func (d *drive) Entries(lo, hi uint64, maxBytes int) ([]disk.Entry, error) {
	if err := d.readError(); err != nil {
		return nil, err
	}
	found := d.entries[d.position(lo):d.position(hi)]
	if lo <= d.trimmed || len(found) == 0 || uint64(len(found)) != hi-lo {
		return nil, fmt.Errorf("entries %d to %d are trimmed or not yet durable", lo, hi-1)
	}
	for i, e := range found {
		if maxBytes -= len(e.Data); maxBytes < 0 && i > 0 {
			return slices.Clone(found[:i]), nil
		}
	}
	return slices.Clone(found), nil
}

// Trim implements disk.Log.
func (d *drive) Trim(index uint64) { d.trimmed = max(d.trimmed, index) }

// Prove finds nothing, since simulated damage is never in the log alone.
func (d *drive) Prove() error { return nil }

// Write implements disk.State.
func (d *drive) Write(changes []disk.Change) error {
	bytes := 0
	for _, change := range changes {
		bytes += len(change.Value)
	}
	if d.uses++; !d.fits(bytes) {
		return errFull
	}
	d.boundWrite(changes)
	d.state = d.state.with(changes)
	d.syncs++
	return nil
}

// Get implements disk.Reader.
func (d *drive) Get(key []byte) ([]byte, error) { return d.Snapshot().Get(key) }

// Scan implements disk.Reader.
func (d *drive) Scan(lo, hi []byte, visit func(key, value []byte) bool) error {
	return d.Snapshot().Scan(lo, hi, visit)
}

// Keys implements disk.State.
func (d *drive) Keys(lo, hi []byte, visit func(key []byte) bool) error {
	return d.Scan(lo, hi, func(key, _ []byte) bool { return visit(key) })
}

// Snapshot implements disk.State.
func (d *drive) Snapshot() disk.Snapshot { return snapshot{d.state, d} }

type snapshot struct {
	table
	drive *drive
}

func (s snapshot) Close() {}

func (s snapshot) Get(key []byte) ([]byte, error) {
	s.drive.keysRead++
	err := s.drive.readError()
	if i, found := s.find(key); found && err == nil {
		return bytes.Clone(s.table[i].Value), nil
	}
	return nil, err
}

func (s snapshot) Scan(lo, hi []byte, visit func(key, value []byte) bool) error {
	s.drive.uses++
	first, _ := s.find(lo)
	for _, row := range s.table[first:] {
		if hi != nil && bytes.Compare(row.Key, hi) >= 0 {
			break
		}
		if err := s.drive.readError(); err != nil {
			return err
		}
		// The slices are valid only during the call, so spoil them for whoever keeps them.
		key, value := bytes.Clone(row.Key), bytes.Clone(row.Value)
		s.drive.keysRead++
		s.drive.scanRow(row.Key)
		more := visit(key, value)
		clear(key)
		clear(value)
		if !more {
			break
		}
	}
	return s.drive.readError()
}

// table is an immutable list of keys and values, in order.
type table []*disk.Change

func (t table) find(key []byte) (int, bool) {
	return slices.BinarySearchFunc(t, key, func(row *disk.Change, key []byte) int { return bytes.Compare(row.Key, key) })
}

func (t table) with(changes []disk.Change) table {
	t = slices.Clone(t)
	for _, change := range changes {
		from, found := t.find(change.Key)
		to := from
		if change.End != nil {
			to, _ = t.find(change.End)
		} else if found {
			to++
		}
		t = slices.Delete(t, from, max(from, to))
		if change.End == nil && change.Value != nil {
			t = slices.Insert(t, from, &disk.Change{Key: bytes.Clone(change.Key), Value: bytes.Clone(change.Value)})
		}
	}
	return t
}

package sim

import (
	"encoding/json"
	"errors"
	"runtime/debug"
	"time"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// The work of a turn, an entry and a checkpoint may follow the size of the program, but not that of a backlog.
// These bounds are to the scale of a run, whose backlogs have up to some hundred rows in each stream.

const (
	// A Body is told that a row takes rowTime, so that it does its long work in slices.
	rowTime = 50 * time.Microsecond
	// A turn may scan a window, turnRows, and componentRows for each component, which is enough to search its backlog.
	turnRows, componentRows = 256, 16
	// An entry may have mostEntryBytes, and componentBytes for each component, since it may have the program.
	mostEntryBytes, componentBytes = 64 << 10, 1 << 10
	// A row of values has a header of up to rowHeaderBytes, which the log has not.
	rowHeaderBytes = 32
	// The ledger keeps a checkpoint's description, its values and their uses of blobs under keys of these kinds.
	metadataKind, valuesKind, usesKind = 'b', 'c', 'n'
)

// guardBounds checks them until its end is called.
func (w *world) guardBounds(components int) (end func()) {
	w.boundedComponents = components
	w.every(100*ms, func() {
		if w.boundedComponents > 0 {
			w.boundSize()
		}
	})
	return func() { w.boundedComponents = 0 }
}

// scanRow counts a row that is read during a turn. The trace shows who has passed the bound.
// A turn may also go through the large values. A Body's limit bounds their number, but here they have as little as 32 bytes.
func (d *drive) scanRow(key []byte) {
	w := d.world
	if !d.inTurn || w.boundedComponents == 0 || len(key) > 1 && key[1] == usesKind {
		return
	}
	if d.turnRows++; d.turnRows == len(d.blobs)+w.tuning.WindowBytes/rowBytes+turnRows+componentRows*w.boundedComponents {
		w.trace("the turn", string(debug.Stack()))
		w.fail("unbounded: one turn has scanned %d rows, for %d components", d.turnRows, w.boundedComponents)
	}
}

func (w *world) boundEntries(entries []disk.Entry) {
	for _, e := range entries {
		if n := w.boundedComponents; n > 0 && len(e.Data) > mostEntryBytes+componentBytes*n {
			w.fail("unbounded: entry %d has %d bytes, for %d components", e.Index, len(e.Data), n)
		}
	}
}

// boundWrite checks one that stores values.
func (d *drive) boundWrite(changes []disk.Change) {
	stored := 0
	for _, change := range changes {
		if len(change.Key) > 1 && change.Key[1] == valuesKind && change.Value != nil {
			stored += max(len(change.Value)-rowHeaderBytes, 1)
		}
	}
	if d.world.boundedComponents == 0 || stored == 0 {
		return
	}
	last := changes[len(changes)-1]
	if at, found := d.state.find(last.Key); found && last.Key[1] == metadataKind {
		d.boundCheckpoint(d.state[at].Value, last.Value, stored)
	} else {
		d.world.boundFetch(d)
	}
}

// boundCheckpoint requires that one stores about as much as the log has brought since the last. A replica pauses when that is much.
func (d *drive) boundCheckpoint(former, description []byte, stored int) {
	if stored < 4<<10 {
		return
	}
	var before, after struct{ Index uint64 }
	d.world.must(errors.Join(json.Unmarshal(former, &before), json.Unmarshal(description, &after)))
	if len(d.entries) == 0 || after.Index <= before.Index || before.Index+1 < d.entries[0].Index { // It ends a copy of another's state.
		return
	}
	if logged := unpackedBytes(d.entries[d.position(before.Index+1):d.position(after.Index+1)]); stored > 2*logged {
		d.world.fail("unbounded: a checkpoint stores %d bytes of values, after %d of log", stored, logged)
	}
}

func unpackedBytes(entries []disk.Entry) (bytes int) {
	for _, e := range entries {
		if len(e.Data) > 0 {
			unpacked, _ := record.UnpackEntry(e.Data) // What cannot be unpacked counts as it is.
			bytes += max(len(e.Data), len(unpacked))
		}
	}
	return bytes
}

// boundSize requires that the leader counts against the Body's limit no more than its disk has, give or take what is on its way.
// Each use of a large value counts for more than a whole one has here.
func (w *world) boundSize() {
	m := w.leader()
	if !m.running() || m.suspect || m.remote || w.tuning.PieceBytes > 0 {
		return
	}
	counted := int(m.process.member.StoredBytes()) - mostEntryBytes
	if has := m.stored(); counted > 2*has && counted > 2*(has+unpackedBytes(m.drive.entries)) {
		w.fail("unbounded: %s counts %d bytes, and its disk has %d", m.name, counted, has)
	}
}

// boundFetch requires that a holder which fetches its backlog leaves a part of its headroom, so that the disk's other Bodies can go on.
func (w *world) boundFetch(d *drive) {
	for _, m := range w.machines {
		if m.drive == d && m.running() && m.free() < headroom/4 && m.process.member.Status().LacksBytes > 0 {
			w.fail("unbounded: %s fetches with %d bytes left, of a headroom of %d", m.name, m.free(), headroom)
		}
	}
}

package ledger

import (
	"fmt"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

func (l savedShelf) Value(stream int, seq uint64) []byte {
	value := firstValue(l.Read(stream, seq, 1, nil), seq)
	if value == nil {
		l.fail(fmt.Errorf("%w: value %d of a stream is missing", disk.ErrDamaged, seq))
	}
	return value
}

func (t unsavedShelf) Value(stream int, seq uint64) []byte {
	return firstValue(t.Read(stream, seq, 1, nil), seq)
}

func firstValue(found []record.Chunk, seq uint64) []byte {
	if len(found) == 0 || found[0].First != seq {
		return nil
	}
	r := wire.NewReader(found[0].Values)
	return r.Bytes()
}

// Unlogged corrects the size of the log since the last checkpoint, as a measure of how much
// another is needed. Quoted and packed values count in full. Unfinished parcels do not count yet, so that
// checkpoints tend to fall between parcels and need not store them.
func (l *Ledger) Unlogged() int {
	bytes := l.Implied
	for _, parcel := range l.Parcels {
		bytes -= len(parcel.Data) - l.stowed[parcel.ID]
	}
	return bytes
}

// stowParcels returns the writes for what unfinished parcels have gained since the last checkpoint,
// and drops the finished ones. A parcel's bytes never change, so the writes need no copy of them.
func (l *Ledger) stowParcels() (parts []disk.Change) {
	stowed := map[uint64]int{}
	for _, parcel := range l.Parcels {
		for from := l.stowed[parcel.ID]; from < len(parcel.Data); from += storedPartBytes {
			key := l.path(folder{parcelKeys, parcel.ID}, numberKey(uint64(from)))
			parts = append(parts, disk.Change{Key: key, Value: parcel.Data[from:min(from+storedPartBytes, len(parcel.Data))]})
		}
		stowed[parcel.ID] = len(parcel.Data)
	}
	for _, id := range slices.Sorted(maps.Keys(l.stowed)) {
		if _, unfinished := stowed[id]; !unfinished {
			l.dropped = append(l.dropped, folder{parcelKeys, id})
		}
	}
	l.stowed = stowed
	return parts
}

// loadParcels reads what stowParcels stored.
func (l *Ledger) loadParcels() {
	l.stowed = map[uint64]int{}
	for i := range l.Parcels {
		parcel := &l.Parcels[i]
		for _, pair := range l.all(folder{parcelKeys, parcel.ID}) {
			parcel.Data = append(parcel.Data, pair.Value...)
		}
		l.stowed[parcel.ID] = len(parcel.Data)
	}
}

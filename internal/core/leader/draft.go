package leader

import (
	"encoding/binary"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// bulkBytes is the size from which a record is worth copying off the loop.
const bulkBytes = 16 << 10

// draft is an entry that is being gathered. Large records are only referred to until it is joined.
type draft struct {
	// small is borrowed. It holds all else, and is nil until the entry has begun.
	small []byte
	bulk  []bulkRecord
	size  int
}

// bulkRecord belongs at a position in small.
type bulkRecord struct {
	at     int
	record []byte
}

func (d *draft) add(record []byte) {
	before := len(d.small)
	if len(record) < bulkBytes {
		d.small = wire.AppendBytes(wire.Grow(d.small, binary.MaxVarintLen32+len(record)), record)
	} else {
		d.small = wire.AppendUints(d.small, uint64(len(record)))
		d.bulk, d.size = append(d.bulk, bulkRecord{len(d.small), record}), d.size+len(record)
	}
	d.size += len(d.small) - before
}

// join returns the entry in a borrowed buffer, which is small itself if that is all. It changes nothing.
func (d *draft) join() []byte {
	if len(d.bulk) == 0 {
		return d.small
	}
	entry, from := wire.Grow(wire.Borrow(), d.size), 0
	for _, b := range d.bulk {
		entry, from = append(append(entry, d.small[from:b.at]...), b.record...), b.at
	}
	return append(entry, d.small[from:]...)
}

// release gives back what join did not return.
func (d *draft) release() {
	if len(d.bulk) > 0 {
		wire.GiveBack(d.small)
	}
}

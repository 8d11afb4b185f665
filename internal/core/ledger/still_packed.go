package ledger

import (
	"bytes"

	"github.com/hearthnet/bodyline/internal/core/invariant"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A follower keeps the values that are on their way to a reader only in case it comes to lead. So it leaves them in
// the compressed entry, which is in memory anyway, and unpacks that again for the few that are ever asked for.

// packedEntry is an entry as the log has it.
type packedEntry struct {
	data []byte
	// unpacked is borrowed from when a chunk is first needed until none of its chunks is left.
	unpacked []byte
	chunks   int
}

// stillPacked says where in an unpacked entry a chunk's values are. It is zero for a chunk that has them.
type stillPacked struct {
	entry       *packedEntry
	start, size int32
}

// leavePacked has the arrivals refer to their entry in place of their values. It does not if they would hold on
// to far more memory than their own, or if the tail is full, since values then wait long enough to be filed.
func (l *Ledger) leavePacked(a *arrivals) {
	total := 0
	for i := range a.list {
		if _, within := wire.Offset(a.lent, a.list[i].Values); !within {
			return
		}
		total += len(a.list[i].Values)
	}
	if total < max(wire.LeastKeptBytes, len(a.packed)/2) || l.tail.bytes+total > tailBytes {
		return
	}
	entry := &packedEntry{data: a.packed, chunks: len(a.list)}
	for i := range a.list {
		c := &a.list[i]
		start, _ := wire.Offset(a.lent, c.Values)
		c.packed, c.Values = stillPacked{entry, int32(start), int32(len(c.Values))}, nil
	}
}

func (c *tailChunk) valueBytes() int { return len(c.Values) + int(c.packed.size) }

// unpack gives a chunk its values, in memory of their own.
func (c *tailChunk) unpack() {
	entry := c.packed.entry
	if entry == nil {
		return
	}
	if entry.unpacked == nil {
		var err error
		entry.unpacked, err = record.UnpackEntry(entry.data)
		invariant.Check(err == nil, "an entry unpacks as it did before")
	}
	c.Values = bytes.Clone(entry.unpacked[c.packed.start:][:c.packed.size])
	c.leaveEntry()
}

func (c *tailChunk) leaveEntry() {
	if entry := c.packed.entry; entry != nil {
		if c.packed, entry.chunks = (stillPacked{}), entry.chunks-1; entry.chunks == 0 {
			wire.GiveBack(entry.unpacked)
		}
	}
}

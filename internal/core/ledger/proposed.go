package ledger

import (
	"bytes"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// proposal is an entry that this replica has proposed, before and after PackEntry. Both are borrowed.
type proposal struct{ entry, packed []byte }

// Proposed spares the leader unpacking its own entry, which was a tenth of its loop's time in a flood.
// The Ledger gives both buffers back.
func (l *Ledger) Proposed(entry, packed []byte) {
	l.proposed = append(l.proposed, proposal{entry, packed})
}

// unpackOwn is unpack, but looks among the proposals first.
func (l *Ledger) unpackOwn(data []byte) ([]byte, error) {
	if len(l.proposed) == 0 || !bytes.Equal(l.proposed[0].packed, data) {
		return record.UnpackEntry(data)
	}
	own := l.proposed[0]
	l.proposed = slices.Delete(l.proposed, 0, 1)
	if wire.GiveBack(own.packed); isPacked(data) {
		return own.entry, nil
	}
	wire.GiveBack(own.entry)
	return nil, nil
}

func isPacked(data []byte) bool { return data[0] != 0 }

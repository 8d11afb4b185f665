package ledger

import (
	"bytes"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// loan is the borrowed buffer of the packed entry that is being applied, and the chunks that may lie
// in it. Chunks are all that a Ledger keeps of a record without copying.
type loan struct {
	buffer []byte
	chunks []lent
}

type lent struct {
	stream int
	first  uint64
}

func (l *loan) note(stream int, chunk Chunk) {
	if len(chunk.Values) <= len(l.buffer) {
		l.chunks = append(l.chunks, lent{stream, chunk.First})
	}
}

// endLoan gives the buffer back. Most chunks were consumed within their entry, and need no copy.
func (l *Ledger) endLoan() {
	for _, chunk := range l.loan.chunks {
		if !l.Flows[chunk.stream].Watched {
			l.stocks[chunk.stream].recent.dropThrough(l.consumed(chunk.stream), 0)
		}
	}
	l.copyLent()
	wire.GiveBack(l.loan.buffer)
	l.loan.buffer = nil
}

func (l *Ledger) copyLent() {
	for _, chunk := range l.loan.chunks {
		if kept := l.stocks[chunk.stream].recent.from(chunk.first); len(kept) > 0 && kept[0].First == chunk.first {
			kept[0].Values = bytes.Clone(kept[0].Values)
		}
	}
	l.loan.chunks = l.loan.chunks[:0]
}

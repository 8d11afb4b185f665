package ledger

import (
	"github.com/hearthnet/bodyline/internal/core/prefetch"
)

func (l *Ledger) prefetch(entryBytes int) {
	if l.Prefetch(entryBytes) {
		prefetch.Slice(l.heard)
		prefetch.Slice(l.touched.has)
		l.tail.prefetch()
	}
}

// prefetch asks for the places of a wave's chunks.
func (t *tail) prefetch() {
	const chunks = 32
	prefetch.Slice(t.newest)
	for n := range uint64(min(chunks, len(t.ring))) {
		prefetch.One(t.at(t.added + 1 + n))
	}
}

package ledger

import (
	"github.com/hearthnet/bodyline/internal/core/prefetch"
)

func (l *Ledger) prefetch(entryBytes int) {
	if l.Prefetch(entryBytes) {
		prefetch.Slice(l.heard)
		prefetch.Slice(l.tail.newest)
	}
}

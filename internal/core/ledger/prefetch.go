package ledger

import "github.com/hearthnet/bodyline/internal/core/prefetch"

// An entry with waveBytes for each stream is likely to touch most of them. On a host
// with many Bodies they are out of the cache, and far cheaper to read in order. See journal/waves.md.
const waveBytes = 32

// prefetch comes before the records of an entry of about this size.
func (b *Metadata) prefetch(entryBytes int) bool {
	if entryBytes < waveBytes*len(b.Flows) {
		return false
	}
	prefetch.Slice(b.Flows)
	prefetch.Slice(b.Cursors)
	prefetch.Slice(b.Graph.ports)
	prefetch.Slice(b.Graph.readers)
	prefetch.Slice(b.Graph.Edges)
	return true
}

func (l *Ledger) prefetch(entryBytes int) {
	if l.Metadata.prefetch(entryBytes) {
		prefetch.Slice(l.heard)
		prefetch.Slice(l.tail.newest)
	}
}

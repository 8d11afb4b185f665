package judge

import (
	"github.com/hearthnet/bodyline/internal/core/prefetch"
)

// An entry with waveBytes for each stream is likely to touch most of them. On a host
// with many Bodies they are out of the cache, and far cheaper to read in order. See journal/waves.md.
const waveBytes = 32

// Prefetch comes before the records of an entry of about this size.
func (b *Metadata) Prefetch(entryBytes int) bool {
	if entryBytes < waveBytes*len(b.Flows) {
		b.Habit.Pause()
		return false
	}
	b.Habit.Begin()
	prefetch.Slice(b.View.Plan.Placement)
	prefetch.Slice(b.Flows)
	prefetch.Slice(b.Cursors)
	b.Graph.Prefetch()
	return true
}

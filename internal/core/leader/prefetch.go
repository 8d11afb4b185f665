package leader

import "github.com/hearthnet/bodyline/internal/core/prefetch"

// A pass over waveFeeds or more is likely to use much the same memory as the last.
const waveFeeds = 4

// NoteMemory notes what a Poll with nothing to do reads.
func (l *Leader) NoteMemory(h *prefetch.Habit) {
	prefetch.Note(h, l)
	prefetch.Note(h, l.speculative)
	prefetch.NoteSlice(h, l.servers)
	prefetch.NoteSlice(h, l.storage.Disks)
	for _, link := range l.servers {
		prefetch.Note(h, link)
		prefetch.Note(h, link.Stream)
	}
}

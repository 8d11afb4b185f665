package body

import "github.com/hearthnet/bodyline/internal/core/prefetch"

// Prefetch may come before a round's messages. Every round looks at a little of each of the member's
// parts, and on a host with many busy Bodies finds none of them in the processor's cache.
func (m *Member) Prefetch() {
	h := &m.habit
	if !m.local.Condition.Shared || !h.Begin() {
		return
	}
	prefetch.Note(h, m)
	prefetch.Note(h, m.local)
	prefetch.Note(h, m.router)
	prefetch.Note(h, m.peers)
	prefetch.NoteSlice(h, m.peers.All)
	prefetch.Note(h, m.View())
	prefetch.NoteSlice(h, m.View().Members)
	prefetch.NoteSlice(h, m.View().Holders.Voters)
	for _, p := range m.peers.All {
		prefetch.Note(h, p)
	}
	prefetch.Note(h, m.local.Replica)
	prefetch.Note(h, m.local.Saved())
	prefetch.Note(h, m.check)
	prefetch.Note(h, m.arbiter)
	prefetch.Note(h, m.election)
	prefetch.Note(h, m.clock)
	prefetch.Note(h, m.gateway)
	prefetch.Note(h, m.worker)
	prefetch.Note(h, m.custody)
	prefetch.Note(h, m.address.keeper)
	prefetch.Note(h, m.streamClient.leaderStream)
	prefetch.Note(h, m.local.Unpack)
	if m.local.Blobs.NoteMemory(h); m.leader != nil {
		m.leader.NoteMemory(h)
	}
}

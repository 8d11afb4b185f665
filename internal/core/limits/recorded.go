package limits

import "github.com/hearthnet/bodyline/internal/core/graph"

// No reader empties a history, so what one takes past a host's share stays there. See journal/bugs/history-drops-for-room.md.

// A send of up to 1/crumbShare of the limit may pass it, so that a Body of small values becomes Full, and says so.
const crumbShare = 64

func (s *Storage) noteRecorded(g *graph.Graph) {
	s.recorded = map[string]bool{}
	for c := range g.Components {
		if g.Components[c].History {
			feeders(g, c, func(up int) bool {
				name := g.Components[up].Name
				first := !s.recorded[name]
				s.recorded[name] = true
				return first
			})
		}
	}
	// What has not been measured counts as stored, so it must not be much of what is left.
	s.headroom = min(s.headroom, max((s.limit.bytes-s.stored)/2, s.limit.bytes/crumbShare, 1))
}

// passesShare reports whether so many bytes may not fit. If so, the Body is measured again before the sender's next try.
func (s *Storage) passesShare(bytes int64) bool {
	if bytes <= max(s.limit.bytes-s.stored-s.appliedBytes, s.limit.bytes/crumbShare) {
		return false
	}
	s.headroom = 0
	return true
}

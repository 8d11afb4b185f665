package broker

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
)

// A subscriber gets one window of deliveries for each commit, which many publishers can outrun. So a few at each listener
// have a wider one. Were that so for all, those that stopped reading could fill their host's memory.
const wideWindows, wideWindowBytes = 4, 8 * brokerlink.WindowBytes

// hasWindow reports whether more may be on its way to a session's socket.
func (s *session) hasWindow() bool {
	return s.unwritten < brokerlink.WindowBytes || s.unwritten < wideWindowBytes && slices.Contains(s.listener.wide, s.Fence.Conn)
}

// widen follows the news that a socket has taken deliveries.
func (s *session) widen() {
	l := s.listener
	if s.waiting.count == 0 || slices.Contains(l.wide, s.Fence.Conn) {
		return
	}
	if len(l.wide) == wideWindows {
		l.wide = slices.DeleteFunc(l.wide, func(conn uint64) bool {
			other := l.sessions[conn]
			return other == nil || other.waiting.count == 0 && other.unwritten < brokerlink.WindowBytes
		})
	}
	if len(l.wide) < wideWindows {
		l.wide = append(l.wide, s.Fence.Conn)
	}
}

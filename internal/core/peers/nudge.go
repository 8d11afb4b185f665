package peers

import (
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Nudge sends a message that means nothing. The link then expects a sign of life, as after any work.
func (s *Set) Nudge(p *Peer) {
	s.Send(p, wire.AppendUints(s.Message(msg.KindEcho, 1), 0), wire.Ordinary)
}

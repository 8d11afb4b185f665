package leader

import (
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
)

// PassesOn reports whether this leader, which stays shut for want of segments, has yet to give all its log to a holder that can lead.
func (l *Leader) PassesOn() bool {
	r := l.member.Replica
	return l.member.MayPassOn() && !l.hasSuccessor(func(p *peers.Peer) bool {
		return p.Greeting.Priority > msg.Unable && r.Matched(p.ReplicaID) == r.End().Index
	})
}

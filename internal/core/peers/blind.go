package peers

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// ReviewBlind follows a change of the view. A peer that has been removed stays as it was.
func (s *Set) ReviewBlind(p *Peer) { s.HearBlind(p, p.Greeting.Blind) }

// HearBlind takes a peer's own word too, since this member's view may be from before it was made blind.
func (s *Set) HearBlind(p *Peer, saysSo bool) {
	if member := s.member.View().MemberByKey(p.Key); member != nil {
		p.Blind = member.Blind || member.Remote && saysSo
	}
}

// forBlind reports whether a message is of a kind that a blind holder may be sent. Whoever makes one of those leaves out what it must not read.
func forBlind(message []byte) bool {
	switch in := wire.NewReader(Content(message)); message[0] {
	case msg.KindReplica:
		in.Uint()
		return replica.ForBlind(in.Rest())
	case msg.KindGreeting, msg.KindView, msg.KindFromLeader, msg.KindVouch, msg.KindProbe, msg.KindEcho, msg.KindFarewell, msg.KindSealedBlobs:
		return true
	}
	return false
}

// homeDiffers reports whether a holder in touch has rejected what a leader saved, and nobody knows yet which of them is right.
// A blind holder cannot say, so it must not count: with the leader it would go on saving what may be wrong.
func (s *Set) homeDiffers() bool {
	if own := s.member.Replica.Dissent(); own.Index != 0 && !own.Overruled {
		return true
	}
	return slices.ContainsFunc(s.All, func(p *Peer) bool {
		return p.Greeting.Dissent != 0 && !p.Greeting.Overruled && s.member.View().Holders.Votes(p.ReplicaID)
	})
}

// lastBlindTerm leaves the home more terms than it can ever use, whichever a blind holder names.
const lastBlindTerm = 1 << 62

// HeedsTerm reports whether a term that a peer names may raise this member's. A blind holder never stands for election,
// so it has nothing to add while all the holders at home are in touch.
func (s *Set) HeedsTerm(p *Peer, term uint64) bool {
	v := s.member.View()
	away := func(replicaID uint64) bool { return !v.Blinded(replicaID) && !s.Ready(replicaID) }
	return !p.Blind || term <= lastBlindTerm && (slices.ContainsFunc(v.Holders.Voters, away) || slices.ContainsFunc(v.Holders.Outgoing, away))
}

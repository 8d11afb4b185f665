package peers

import (
	"cmp"
	"time"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// probe times the way to a peer and back, through any go-between and both members' loops.
//
// One goes with each greeting. Every wait for a peer begins with a greeting, so none goes by
// a stale figure, and a Body at rest sends none.
type probe struct {
	out                    bool
	sentAt, took, quickest time.Duration
	// inContact says that the last went to a peer which had greeted, and echoed is when the last such to come back was sent.
	inContact bool
	echoed    time.Duration
}

// Probe begins to time a round trip, unless one is under way.
func (s *Set) Probe(p *Peer) {
	if !p.probe.out {
		p.probe.out, p.probe.sentAt, p.probe.inContact = true, s.member.Env.Now(), p.Greeted
		s.Send(p, wire.AppendUints(s.Message(msg.KindProbe, 10), uint64(p.probe.sentAt)), wire.Ordinary)
	}
}

// TakeProbe handles a message of KindProbe or KindEcho.
func (s *Set) TakeProbe(p *Peer, kind, sentAt uint64) {
	if kind == msg.KindProbe {
		s.Send(p, wire.AppendUints(s.Message(msg.KindEcho, 10), sentAt), wire.Ordinary)
	} else if p.probe.out && sentAt == uint64(p.probe.sentAt) {
		p.probe.out, p.probe.took = false, s.member.Env.Now()-p.probe.sentAt
		p.probe.quickest = min(cmp.Or(p.probe.quickest, p.probe.took), p.probe.took)
		if p.probe.inContact {
			p.probe.echoed = p.probe.sentAt
		}
	}
}

// EchoedSince reports whether the peer has answered a probe that was sent at that time or later.
func (p *Peer) EchoedSince(at time.Duration) bool { return p.probe.echoed >= at }

// RoundTrip is the last that was timed, or the one under way if that is already longer.
func (p *Peer) RoundTrip(now time.Duration) time.Duration {
	trip := p.probe.took
	if p.probe.out {
		trip = max(trip, now-p.probe.sentAt)
	}
	return min(trip, timing.MaxRoundTrip)
}

// Queue is how much longer the last round trip took than the quickest.
func (p *Peer) Queue() time.Duration { return p.probe.took - p.probe.quickest }

// Spare reports whether a peer is a remote holder that the home can do without just now, so that no wait need allow for it.
func (s *Set) Spare(p *Peer) bool {
	v := s.member.View()
	member := v.MemberByKey(p.Key)
	return member != nil && member.Remote && s.member.Replica != nil && v.MajorityAtHome(s.Ready)
}

// Distance is the round trip to the farthest peer, less the waits for busy hosts as far as those can be told.
func (s *Set) Distance() time.Duration {
	if s.member.Now >= s.distanceDue {
		s.distance, s.distanceDue = 0, s.member.Now+timing.QueueTime
		for _, p := range s.All {
			if p.Greeted && !s.Spare(p) {
				s.distance = max(s.distance, min(cmp.Or(s.member.Env.RoundTrip(p.Key), p.probe.quickest), timing.MaxRoundTrip))
			}
		}
	}
	return s.distance
}

// LongestTrip is the round trip to the farthest holder that can vote.
func (s *Set) LongestTrip(holders view.Holders) (trip time.Duration) {
	for _, p := range s.All {
		if p.ReplicaID != 0 && p.Greeting.Ready && holders.Votes(p.ReplicaID) && !s.Spare(p) {
			trip = max(trip, p.RoundTrip(s.member.Now))
		}
	}
	return trip
}

// TimedTrip is LongestTrip without the trips under way, for judging a silence that would lengthen those.
func (s *Set) TimedTrip(holders view.Holders) (trip time.Duration) {
	for _, p := range s.All {
		if p.ReplicaID != 0 && holders.Votes(p.ReplicaID) {
			trip = max(trip, min(p.probe.took, timing.MaxRoundTrip))
		}
	}
	return trip
}

// PlausibleTrip is a peer's round trip, but no longer than the longest that has been timed with anyone.
// A peer that alone does not answer is probably not far away but failing.
func (s *Set) PlausibleTrip(p *Peer) time.Duration {
	var timed time.Duration
	for _, other := range s.All {
		if other.Greeted {
			timed = max(timed, other.probe.took)
		}
	}
	return min(p.RoundTrip(s.member.Now), timed)
}

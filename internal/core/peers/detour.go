package peers

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// Expect notes that a peer whose session is about to end is still heard by others, so a tunnel will follow.
// One that has only just come is not waited for, or a flapping link would hold up every plan.
func (s *Set) Expect(p *Peer) {
	now := s.member.Env.Now()
	if !p.Present() || now-p.GreetedAt < timing.SteadyTime {
		return
	}
	var trip time.Duration
	for _, other := range s.All {
		trip = max(trip, s.member.Env.RoundTrip(other.Key))
	}
	p.ExpectedBy = now + timing.TunnelWait(min(trip, timing.FarTrip))
}

package leader

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/line"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

func TestPiecesWaitForAReturningReplicaUnlessItFlapsAndCanBeSpared(t *testing.T) {
	const seat, moment = 99, timing.SteadyTime / 4
	type session struct {
		boot   uint64
		lasted time.Duration
	}
	for name, c := range map[string]struct {
		sessions       []session
		needed, waited bool
	}{
		"lost once":                  {sessions: []session{{1, moment}, {1, 0}}, waited: true},
		"lost twice running":         {sessions: []session{{1, moment}, {1, moment}, {1, 0}}},
		"and needed for a majority":  {sessions: []session{{1, moment}, {1, moment}, {1, 0}}, needed: true, waited: true},
		"and steady since":           {sessions: []session{{1, moment}, {1, moment}, {1, timing.SteadyTime}}, waited: true},
		"and restarted since":        {sessions: []session{{1, moment}, {1, moment}, {2, 0}}, waited: true},
		"steady between two losses":  {sessions: []session{{1, moment}, {1, timing.SteadyTime}, {1, 0}}, waited: true},
		"restarted between the same": {sessions: []session{{1, moment}, {2, moment}, {2, 0}}, waited: true},
	} {
		t.Run(name, func(t *testing.T) {
			l, p := solo(t), &peers.Peer{}
			m := l.member
			for _, s := range c.sessions {
				p.Lose(m.Now)
				p.Boot, p.Greeted, p.GreetedAt, p.Seat, p.Greeting.Ready = s.boot, true, m.Now, seat, true
				m.Now += s.lasted
			}
			if l.peers.All = append(l.peers.All, p); c.needed {
				holders := &l.saved.View.Holders
				holders.Voters = append(holders.Voters, seat)
			}
			link := l.linkTo(p)
			link.hello.Seat = seat
			link.enlist()
			if link.relay(nil, &line.Crate{}); link.Waiting() > 0 != c.waited {
				t.Errorf("a piece waits for %d lines", link.Waiting())
			}
		})
	}
}

package body

import (
	"testing"
	"time"
)

func TestPiecesWaitForAReturningReplicaUnlessItFlapsAndCanBeSpared(t *testing.T) {
	const seat, moment = 99, steadyTime / 4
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
		"and steady since":           {sessions: []session{{1, moment}, {1, moment}, {1, steadyTime}}, waited: true},
		"and restarted since":        {sessions: []session{{1, moment}, {1, moment}, {2, 0}}, waited: true},
		"steady between two losses":  {sessions: []session{{1, moment}, {1, steadyTime}, {1, 0}}, waited: true},
		"restarted between the same": {sessions: []session{{1, moment}, {2, moment}, {2, 0}}, waited: true},
	} {
		t.Run(name, func(t *testing.T) {
			m, p := newSolo(t, `input "in" { type = int }`).member, &peer{}
			for _, s := range c.sessions {
				m.lose(p)
				p.boot, p.greeted, p.greetedAt, p.seat, p.greeting.Ready = s.boot, true, m.now, seat, true
				m.now += s.lasted
			}
			if m.peers = append(m.peers, p); c.needed {
				holders := &m.leader.saved.View.Holders
				holders.Voters = append(holders.Voters, seat)
			}
			link := &downlink{line: line{member: m, peer: p}, leader: m.leader, hello: hello{Seat: seat}}
			link.enlist()
			piece := &crate{}
			if link.relay(nil, piece); piece.carriers > 0 != c.waited {
				t.Errorf("a piece waits for %d lines", piece.carriers)
			}
		})
	}
}

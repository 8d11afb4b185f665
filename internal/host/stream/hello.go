package stream

import (
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/access"
)

// reviewEvery is how often, at most, a session checks that its last Hello still holds.
const reviewEvery = 100 * time.Millisecond

// standing is what a Hello is made from.
type standing struct {
	height    uint64
	leader    view.MemberID
	majority  bool
	reason    string
	gap, hold time.Duration
}

// beat waits for the Body's loop only if that is stuck, so that the client then leaves.
func (s *session) beat() {
	fire := func() { s.emit(0, func(*protocol.Buffer) { s.heartbeat.fired = true }) }
	if !s.memberRun.Responsive() {
		s.memberRun.Do(func(*body.Member) { fire() })
		return
	}
	if fire(); s.memberRun.Turns() != s.reviewedTurn.Load() {
		s.memberRun.Do(s.reviewIfDue)
	}
}

// reviewIfDue also tells the pulse whether anything is followed.
func (s *session) reviewIfDue(m *body.Member) {
	if time.Since(s.reviewed) >= reviewEvery {
		s.review(m)
	}
	if following := len(s.follows) > 0; following != s.following {
		s.following = following
		s.emit(0, func(*protocol.Buffer) { s.heartbeat.following = following })
	}
}

// review sends a new Hello if the last no longer holds.
func (s *session) review(m *body.Member) {
	leader, reason := m.Service()
	now := standing{height: m.View().Height, leader: leader, majority: reason == "", reason: reason}
	now.gap, now.hold = s.grant.Body.Host().WaveGap()
	if now != s.told {
		status := m.Status()
		s.emit(0, func(out *protocol.Buffer) {
			out.JSON(protocol.KindHello, 0, s.hello(status))
			s.heartbeat.majority = now.majority
		})
	}
	s.told, s.reviewed = now, time.Now()
	s.reviewedTurn.Store(s.memberRun.Turns())
}

// greet sends a Hello even if the last still holds.
func (s *session) greet(m *body.Member) {
	s.told = standing{}
	s.review(m)
}

func (s *session) hello(status body.Status) protocol.Hello {
	view := status.View
	hello := protocol.Hello{
		Body: view.Body, Host: access.NameOf(view, status.Self.Member), Leader: access.NameOf(view, status.Leader),
		Majority: status.Majority, Reason: status.Reason, Stumps: s.stumps,
	}
	s.stumps = nil
	hello.Gap, hello.Hold = s.grant.Body.Host().WaveGap()
	if s.roaming {
		hello.Members = api.Contacts(view)
		for _, host := range view.Plan.Hosts {
			hello.Planned = append(hello.Planned, access.NameOf(view, host.Member))
		}
	}
	return hello
}

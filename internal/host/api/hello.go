package api

import (
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ledger"
)

// reviewEvery is how often a session too busy for beats checks that its last Hello still holds.
const reviewEvery = protocol.BeatInterval

// standing is what a Hello is made from.
type standing struct {
	height   uint64
	leader   ledger.MemberID
	majority bool
	reason   string
	gap      time.Duration
}

func (s *session) beat(m *body.Member) {
	s.review(m)
	var majority uint64
	if s.told.majority {
		majority = 1
	}
	s.emit(0, func(out *protocol.Buffer) {
		out.Numbers(protocol.KindBeat, majority, uint64(s.pulse.slacken().Milliseconds()))
	})
}

// review sends a new Hello if the last no longer holds.
func (s *session) review(m *body.Member) {
	status := m.Status()
	now := standing{status.View.Height, status.Leader, status.Majority, status.Reason, s.grant.Body.Host().WaveGap()}
	if now != s.told {
		s.emit(0, func(out *protocol.Buffer) { out.JSON(protocol.KindHello, 0, s.hello(status)) })
	}
	s.told, s.reviewed = now, time.Now()
}

func (s *session) hello(status body.Status) protocol.Hello {
	view := status.View
	hello := protocol.Hello{
		Body: view.Body, Host: nameOf(view, status.Self.Member), Leader: nameOf(view, status.Leader),
		Majority: status.Majority, Reason: status.Reason, Gap: s.grant.Body.Host().WaveGap(),
	}
	if s.roaming {
		hello.Members = protocol.Contacts(view)
	}
	return hello
}

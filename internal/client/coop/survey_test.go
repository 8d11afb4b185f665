package coop

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/client/protocol"
)

func TestABodyWithAMemberDownIsNotOK(t *testing.T) {
	for _, c := range []struct {
		pi        protocol.MemberSummary
		summary   string
		attention bool
	}{
		{protocol.MemberSummary{Up: true, Holds: true}, "ok", false},
		{protocol.MemberSummary{Holds: true}, "down: pi", true},
		{protocol.MemberSummary{Holds: true, Sleeps: true}, "down: pi", false},
		{protocol.MemberSummary{}, "down: pi", false},
	} {
		c.pi.Name = "pi"
		b := Body{Reached: true, Summary: protocol.Summary{Majority: true, Members: []protocol.MemberSummary{{Up: true, Holds: true}, c.pi}}}
		if summary, attention := b.Health(); summary != c.summary || attention != c.attention {
			t.Errorf("with %+v it is %q, and needs attention: %v", c.pi, summary, attention)
		}
	}
}

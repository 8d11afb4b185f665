package coop

import (
	"testing"

	"github.com/hearthnet/bodyline/api"
)

func TestABodyWithAMemberDownIsNotOK(t *testing.T) {
	for _, c := range []struct {
		pi        api.MemberSummary
		summary   string
		attention bool
	}{
		{api.MemberSummary{Up: true, Holds: true}, "ok", false},
		{api.MemberSummary{Holds: true}, "down: pi", true},
		{api.MemberSummary{Holds: true, Sleeps: true}, "down: pi", false},
		{api.MemberSummary{}, "down: pi", false},
	} {
		c.pi.Name = "pi"
		b := Body{Reached: true, Summary: api.Summary{Majority: true, Members: []api.MemberSummary{{Up: true, Holds: true}, c.pi}}}
		if summary, attention := b.Health(); summary != c.summary || attention != c.attention {
			t.Errorf("with %+v it is %q, and needs attention: %v", c.pi, summary, attention)
		}
	}
}

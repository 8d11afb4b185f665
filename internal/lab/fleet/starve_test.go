package fleet

import (
	"testing"

	"github.com/hearthnet/bodyline"
)

func TestOnlyABodyThatCanDoWithoutAStarvedMemberMustLeaveIt(t *testing.T) {
	on := func(starved bool, offers ...string) *site { return &site{starved: starved, offers: offers} }
	whole, bare := on(false, "storage", "sensor", "display"), on(false, "storage")
	for _, c := range []struct {
		members []*site
		want    string
	}{
		{[]*site{whole, bare, bare}, fed},
		{[]*site{whole, bare, on(true, "storage", "display")}, mayLeave},
		{[]*site{on(false, "storage", "sensor"), bare, on(true, "storage", "display")}, mustStay},
		{[]*site{whole, on(true, "storage"), on(true, "storage")}, mustStay},
	} {
		if got := (&home{members: c.members}).starveClass(); got != c.want {
			t.Errorf("a Body %s is classed as one %s", c.want, got)
		}
	}
}

func TestTheLeadOrAnyComponentOnAStarvedMemberHoldsABodyUp(t *testing.T) {
	h := &household{home: &home{members: []*site{{number: 1}, {number: 2, starved: true}}}}
	quick, starved := h.name(h.members[0], 0), h.name(h.members[1], 0)
	for want, status := range map[string]*bodyline.Status{
		"":                {Leader: quick, Placement: map[string]string{"a": quick}},
		"leads":           {Leader: starved, Placement: map[string]string{"a": quick}},
		"runs components": {Leader: quick, Placement: map[string]string{"a": quick, "b": starved}},
	} {
		if got := h.starvedHold(status); got != want {
			t.Errorf("got %q, not %q", got, want)
		}
	}
}

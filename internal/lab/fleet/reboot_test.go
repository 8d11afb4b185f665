package fleet

import (
	"testing"
	"time"
)

func TestOnlyAnAbsentHolderExcusesAWait(t *testing.T) {
	h := &home{}
	for number := range 5 {
		h.members = append(h.members, &site{number: number, offers: []string{"storage"}})
	}
	h.members[3].outages = []outage{{how: replaced, to: time.Second}}
	h.members[4].offers = nil
	live := []string{"b0-h0-g0", "b0-h1-g0", "b0-h3-g1"}
	wait := func(who, whom string) string {
		return who + " rebooted, so the Body waits for " + whom + " to rule out an old disk image"
	}
	for reason, want := range map[string]bool{
		wait("b0-h0-g0", "b0-h2-g0"):             true,
		wait("b0-h0-g0", "b0-h1-g0 or b0-h2-g0"): true,
		wait("b0-h0-g0", "b0-h3-g0"):             true,
		wait("b0-h0-g0", "b0-h1-g0"):             false,
		wait("b0-h0-g0", "b0-h3-g1"):             false,
		wait("b0-h0-g0", "b0-h4-g0"):             false,
		wait("b0-h0-g0", "nobody"):               false,

		wait("b0-h0-g0", "b0-h1-g0") + "; " + wait("b0-h2-g0", "b0-h1-g0"): false,
	} {
		if got := h.namesAbsent(reason, live, time.Minute); got != want {
			t.Errorf("%s: got %v", reason, got)
		}
	}
}

package relay

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/tools-ignore-the-relay.md.
func TestTheOnlyListenerCanBeSparedWhileARelayJoinsTheOthers(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := newRelayedHome(t)
	b, c := DialOnly(t, "b").Join(h.hub, "storage"), DialOnly(t, "c").Join(h.hub, "storage")
	b.AwaitRelays()
	c.AwaitRelays()
	spared := func(s bodyline.Status) bool {
		stops := s.Members[0].Stops
		return s.Majority && s.Survives == 1 && (stops == nil || !stops.Majority)
	}
	h.hub.Await("that the hub can be spared", spared)

	h.operator.Kill()
	h.hub.Await("that the hub is needed without the relay", func(s bodyline.Status) bool {
		stops := s.Members[0].Stops
		return s.Majority && s.Survives == 0 && stops != nil && stops.Majority
	})
	if refused := Attempt(t, "", "remove", "hub", "--shrink", "--dir", h.hub.Dir); !strings.Contains(refused.Stderr, "could not reach each other") {
		t.Fatalf("without the relay, the removal gave %+v", refused)
	}

	RelayOn(h.operator)
	h.hub.Await("that the hub can be spared again", spared)
	b.Do("remove", "hub", "--shrink", "--keep-tokens")
	b.Await("a majority", HasMajority)
}
